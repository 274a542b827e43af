//! Reads a file that a user has written, and shows its mistakes.

use crate::cli::Global;
use anyhow::{Context, bail, ensure};
use fatewire_spec::{Problem, Problems};
use serde_json::json;
use std::io::{Read, Write};
use std::path::Path;

/// Far more than the largest valid file needs.
const BYTES_MAX: u64 = 1 << 20;

/// Reads UTF-8, or UTF-16 with a byte order mark. Lines end in LF, however they were saved, also inside strings.
pub fn read(path: &Path, kind: &str) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    let read = std::fs::File::open(path).and_then(|file| file.take(BYTES_MAX + 1).read_to_end(&mut bytes));
    if read.with_context(|| format!("cannot read {path:?}"))? as u64 > BYTES_MAX {
        bail!("{path:?} is over 1 MiB, which no {kind} is; check the file's name");
    }
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_malformed, "cannot read {path:?}: it is neither UTF-8 nor UTF-16");
    Ok(text.replace("\r\n", "\n"))
}

pub fn report(global: &Global, path: &Path, text: &str, problems: &Problems) -> anyhow::Result<()> {
    writeln!(std::io::stderr(), "{}", problems.render(&path.to_string_lossy(), text))?;
    let entry = |problem: &Problem| json!({ "line": problem.line(text), "what": problem.what, "fix": problem.fix });
    let value = json!({ "valid": false, "problems": problems.0.iter().map(entry).collect::<Vec<_>>() });
    global.print(&value, String::new)
}
