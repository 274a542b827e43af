//! Formats the text tables that commands print.

use std::io::Write;

/// Lines up `rows` under `header`, whose columns are separated by commas. No rows make no text.
pub fn table(header: &str, rows: impl IntoIterator<Item = impl IntoIterator<Item = String>>) -> String {
    let plain = |cell: String| cell.replace(char::is_control, " ");
    let lines: Vec<_> = rows.into_iter().map(|row| row.into_iter().map(plain).collect::<Vec<_>>().join("\t")).collect();
    if lines.is_empty() {
        return String::new();
    }
    let mut writer = tabwriter::TabWriter::new(Vec::new());
    writeln!(writer, "{}\n{}", header.replace(',', "\t"), lines.join("\n")).expect("a vector takes every write");
    let bytes = writer.into_inner().expect("a vector takes every write");
    String::from_utf8_lossy(&bytes).lines().flat_map(|line| [line.trim_end(), "\n"]).collect()
}

/// Joins the sections that have any text.
pub fn sections(sections: impl IntoIterator<Item = String>) -> String {
    let sections: Vec<_> = sections.into_iter().filter(|text| !text.is_empty()).collect();
    sections.iter().map(|text| text.trim_end()).collect::<Vec<_>>().join("\n\n")
}

/// The word that stands for an enum's variant in JSON.
pub fn word(variant: &impl serde::Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|value| value.as_str().map(str::to_owned)).unwrap_or_default()
}

/// The first few names, and how many more there are.
pub fn some_of(names: &[String], most: usize) -> String {
    match names.split_at_checked(most) {
        Some((shown, rest @ [_, _, ..])) => format!("{} and {} more", shown.join(","), rest.len()),
        _ => names.join(","),
    }
}

/// A cell that is never empty, so that `awk` finds its columns.
pub fn cell(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).filter(|text| !text.is_empty()).unwrap_or_else(|| "-".to_owned())
}
