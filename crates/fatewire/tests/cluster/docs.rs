//! Checks the manual: its examples work, and its links and source paths exist.
//!
//! The blocks of a page that open with ```` ```sh tested ```` run as one script, in order. The script gets a
//! cluster of the default shape, unless it starts its own.

use crate::harness::{Cluster, FATEWIRE, output};
use std::fs::read_to_string;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn pages() -> Vec<PathBuf> {
    let entries = ["docs", "docs/contributing"].into_iter().flat_map(|folder| root().join(folder).read_dir().unwrap());
    let files = entries.map(|entry| entry.unwrap().path());
    let pages = files.filter(|file| file.extension().is_some_and(|ending| ending == "md"));
    pages.chain(["README.md", "CHANGELOG.md"].map(|name| root().join(name))).collect()
}

fn script(page: &str) -> String {
    page.split("```sh tested\n").skip(1).map(|rest| rest.split_once("```").expect("the block ends").0).collect()
}

#[test]
fn every_tested_example_works() {
    let scripts = pages().into_iter().map(|page| (script(&read_to_string(&page).unwrap()), page));
    let scripts: Vec<_> = scripts.filter(|(script, _)| !script.is_empty()).collect();
    assert!(scripts.len() >= 3, "the examples were not found");

    let path = format!("{}:{}", Path::new(FATEWIRE).parent().unwrap().display(), std::env::var("PATH").unwrap());
    for (script, page) in scripts {
        eprintln!("running the examples of {}", page.display());
        let cluster = if script.contains("fatewire up") { Cluster::unstarted("cluster") } else { Cluster::up() };
        std::os::unix::fs::symlink(root().join("examples"), cluster.scratch("examples")).unwrap();
        output(cluster.program("bash").args(["-euxo", "pipefail", "-c", &script]).env("PATH", &path)).ok();
    }
}

/// Whether a Markdown file has a heading for which GitHub generates this anchor.
fn has_anchor(file: &Path, anchor: &str) -> bool {
    let text = read_to_string(file).unwrap().to_lowercase();
    let mut headings = text.lines().filter(|line| line.starts_with('#')).filter_map(|line| line.split_once(' '));
    let is_dropped = |letter: char| !letter.is_alphanumeric() && !"-_ ".contains(letter);
    headings.any(|(_, title)| title.replace(is_dropped, "").replace(' ', "-") == anchor)
}

#[test]
fn every_link_and_source_path_exists() {
    let mut missing = Vec::new();
    for page in pages() {
        let text = read_to_string(&page).unwrap();
        for (link, _) in text.split("](").skip(1).filter_map(|rest| rest.split_once(')')) {
            let (path, anchor) = link.split_once('#').unwrap_or((link, ""));
            let file = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
            if !link.contains("://") && !(file.exists() && (anchor.is_empty() || has_anchor(&file, anchor))) {
                missing.push(format!("{}: {link}", page.display()));
            }
        }
        // Text in backticks is a source path if it starts with a folder of `crates`, or with one of these.
        for code in text.split('`').skip(1).step_by(2).filter(|code| !code.contains([' ', '*', '{'])) {
            let base = match code.split_once('/') {
                Some(("crates" | "testing" | "scripts" | "examples" | "journal", _)) => root(),
                Some((top, _)) if !top.is_empty() && root().join("crates").join(top).is_dir() => root().join("crates"),
                _ => continue,
            };
            if !base.join(code).exists() {
                missing.push(format!("{}: {code}", page.display()));
            }
        }
    }
    assert!(missing.is_empty(), "the manual names things that do not exist:\n{}", missing.join("\n"));
}
