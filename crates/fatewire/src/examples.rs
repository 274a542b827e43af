//! Checks that every command line in the help and in the manual still parses.

use crate::Cli;
use clap::{CommandFactory, Parser};
use std::path::Path;

/// Collects the examples in the help of `command` and its subcommands, and asserts that every top-level subcommand has
/// one.
fn help_examples(command: &clap::Command, texts: &mut Vec<String>) {
    texts.extend(command.get_after_help().map(ToString::to_string));
    for inner in command.get_subcommands() {
        let explained = inner.is_hide_set() || inner.get_after_help().is_some() || inner.has_subcommands();
        assert!(explained || command.get_name() != "fatewire", "`{}` shows no example", inner.get_name());
        help_examples(inner, texts);
    }
}

fn shell_blocks(page: &Path) -> Vec<String> {
    let text = std::fs::read_to_string(page).unwrap();
    text.split("```").skip(1).step_by(2).filter(|block| block.starts_with("sh")).map(str::to_owned).collect()
}

#[test]
fn every_example_parses() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let entries = ["docs", "docs/contributing"].into_iter().flat_map(|folder| root.join(folder).read_dir().unwrap());
    let pages = entries.map(|entry| entry.unwrap().path()).chain([root.join("README.md")]);
    let pages = pages.filter(|page| page.extension().is_some_and(|ending| ending == "md"));
    let mut texts: Vec<_> = pages.flat_map(|page| shell_blocks(&page)).collect();
    help_examples(&Cli::command(), &mut texts);

    let text = texts.join("\n").replace("\\\n", " ");
    let lines = text.lines().map(|line| line.trim().trim_start_matches("sudo "));
    // Only a shell could say what a line with a variable or a substitution means.
    let lines: Vec<_> = lines.filter(|line| line.starts_with("fatewire ") && !line.contains('$')).collect();
    assert!(lines.len() > 30, "the examples were not found");
    for line in lines {
        let Some(words) = shlex::split(line) else { continue };
        let is_operator = |word: &String| word.trim_start_matches('2').starts_with(['|', '>', '<', '&', ';']);
        if let Err(error) = Cli::try_parse_from(words.into_iter().take_while(|word| !is_operator(word))) {
            assert!(!error.use_stderr(), "{line}\n{error}");
        }
    }
}
