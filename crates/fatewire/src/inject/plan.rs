//! Parses fault files, which have one step on each line.

use super::target::{Names, Targets};
use crate::units;
use anyhow::{Context, anyhow, bail, ensure};
use std::io::Read;
use std::path::Path;
use std::time::Duration;

const FILE_BYTES_MAX: u64 = 1 << 20;
/// The latest that a step may begin, and the longest that it may last.
const TIME_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
/// A longer delay is no different from a cut.
const DELAY_MAX: Duration = Duration::from_secs(60);

const VERBS: [&str; 5] = ["kill", "start", "pause", "delay", "cut"];
/// The keywords that start each further clause of a step, after the verb and its targets.
const JOINERS: [&str; 5] = ["and", "from", "to", "by", "for"];

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Kill,
    Start,
    Pause,
    /// Delays or cuts the links between the targets and `peers`. If `peers` is `None`, it means all other parts.
    Links {
        peers: Option<Targets>,
        delay: Option<Duration>,
        both_ways: bool,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub struct Step {
    pub line: usize,
    /// The text of the line, without the time.
    pub text: String,
    pub at: Duration,
    pub action: Action,
    pub targets: Targets,
    /// The time after which the fault is undone. `None` means never.
    pub lasts: Option<Duration>,
}

/// Reads and checks a whole file, where `-` is stdin.
pub fn read(path: &Path, names: &Names) -> anyhow::Result<Vec<Step>> {
    let load = || {
        let source: Box<dyn Read> =
            if path == Path::new("-") { Box::new(std::io::stdin()) } else { Box::new(std::fs::File::open(path)?) };
        let mut bytes = Vec::new();
        source.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes).map(|_| bytes)
    };
    let bytes = load().with_context(|| format!("cannot read {path:?}"))?;
    ensure!(bytes.len() as u64 <= FILE_BYTES_MAX, "{path:?} is over the limit of {}", units::show_size(FILE_BYTES_MAX));
    parse(&encoding_rs::UTF_8.decode(&bytes).0, names).with_context(|| path.display().to_string())
}

fn parse(text: &str, names: &Names) -> anyhow::Result<Vec<Step>> {
    let mut steps = Vec::new();
    for (line, text) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let words: Vec<_> = text.split('#').next().unwrap_or_default().split_whitespace().collect();
        if !words.is_empty() {
            steps.push(step(line, &words, names).with_context(|| format!("line {line}"))?);
        }
    }
    ensure!(!steps.is_empty(), "it has no steps; write lines such as `2s kill r0-mem1 for 5s`");
    steps.sort_by_key(|step| step.at);
    Ok(steps)
}

/// Quotes the user's text, and truncates it so that an error stays one readable line.
pub fn quote(text: &str) -> String {
    let start: String = text.chars().take(60).collect();
    format!("{start:?}{}", if start.len() < text.len() { "..." } else { "" })
}

fn keyword(word: &str, among: [&'static str; 5]) -> Option<&'static str> {
    among.into_iter().find(|known| known.eq_ignore_ascii_case(word))
}

fn time(text: &str, most: Duration) -> anyhow::Result<Duration> {
    let span = units::time_with_unit(text).map_err(|fix| anyhow!("{} is not a time; {fix}", quote(text)))?;
    ensure!(span <= most, "{} is over the limit of {}", quote(text), humantime::format_duration(most));
    Ok(span)
}

fn step(line: usize, words: &[&str], names: &Names) -> anyhow::Result<Step> {
    let Some((verb_at, verb)) = (0..).zip(words).find_map(|(at, word)| Some((at, keyword(word, VERBS)?))) else {
        bail!("{} has no action; after a time, write one of: {}", quote(&words.join(" ")), VERBS.join(", "));
    };
    ensure!(verb_at > 0, "a step begins with its time, as in `2s {verb} ...`");
    let at = time(&words[..verb_at].join(" "), TIME_MAX)?;

    let allowed: &[&str] = match verb {
        "start" => &[],
        "kill" | "pause" => &["for"],
        "cut" => &["and", "from", "to", "for"],
        _ => &["and", "to", "by", "for"],
    };
    let mut clauses: Vec<(&str, String)> = Vec::new();
    for clause in words[verb_at..].chunk_by(|_, next| keyword(next, JOINERS).is_none()) {
        let word = keyword(clause[0], JOINERS).unwrap_or(verb);
        ensure!(word == verb || allowed.contains(&word), "`{word}` does not go with `{verb}`; see --help");
        ensure!(clauses.iter().all(|(earlier, _)| *earlier != word), "`{word}` comes twice; list parts with commas");
        ensure!(clause.len() > 1, "something is missing after `{word}`");
        clauses.push((word, clause[1..].join(" ")));
    }
    let clause = |word: &str| clauses.iter().find(|(known, _)| *known == word).map(|(_, text)| text.as_str());

    let targets = names.targets(&clauses[0].1)?;
    let action = match verb {
        "kill" => Action::Kill,
        "start" => Action::Start,
        "pause" => Action::Pause,
        _ => {
            let mut sides = ["and", "from", "to"].into_iter().filter_map(clause);
            let peers = sides.next().filter(|text| !text.eq_ignore_ascii_case("others"));
            ensure!(sides.next().is_none(), "a link has two sides; list the parts of one side with commas");
            let peers = peers.map(|text| names.targets(text)).transpose()?;
            names.check_sides(&targets, peers.as_ref())?;
            let delay = clause("by").map(|text| time(text, DELAY_MAX)).transpose()?;
            ensure!(verb == "cut" || delay.is_some(), "say by how much, as in `by 50ms`");
            Action::Links { peers, delay, both_ways: clause("to").is_none() }
        }
    };
    let lasts = clause("for").map(|text| time(text, TIME_MAX)).transpose()?;
    ensure!(lasts.is_some() || matches!(action, Action::Kill | Action::Start), "say for how long, as in `for 2s`");
    Ok(Step { line, text: words[verb_at..].join(" "), at, action, targets, lasts })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inject::target::tests::names;

    fn read_bytes(bytes: &[u8]) -> Result<Vec<Step>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        read(file.path(), &names()).map_err(|error| format!("{error:#}"))
    }

    const PLAN: &str =
        "# A café's plan\n3s cut a to b for 1s\n\n1.5s delay r0-mem0 by 250µs for 2s # slow\n0 kill active\n";

    #[test]
    fn steps_come_in_order_of_time() {
        let steps = read_bytes(PLAN.as_bytes()).unwrap();
        let times: Vec<_> =
            steps.iter().map(|it| (it.line, it.at.as_millis(), it.lasts.map(|it| it.as_secs()))).collect();
        assert_eq!(times, [(5, 0, None), (4, 1500, Some(2)), (2, 3000, Some(1))]);
        assert_eq!(
            steps[1].action,
            Action::Links { peers: None, delay: Some(Duration::from_micros(250)), both_ways: true }
        );
        assert_eq!(steps[2].action, Action::Links { peers: names().targets("b").ok(), delay: None, both_ways: false });
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let utf_16 = format!("\u{feff}{PLAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let texts = [
            PLAN.replace('\n', "\r\n"),
            PLAN.replace('\n', "\r"),
            PLAN.replace(' ', "\t\u{a0}"),
            format!("\u{feff}{PLAN}"),
        ];
        for bytes in texts.map(String::into_bytes).into_iter().chain([utf_16]) {
            assert_eq!(read_bytes(&bytes).unwrap(), read_bytes(PLAN.as_bytes()).unwrap());
        }
        let spaced = read_bytes(b"1 m 30 s PAUSE r0-mem0 , b FOR 50 ms").unwrap();
        assert_eq!(
            (spaced[0].at.as_secs(), spaced[0].lasts, spaced[0].targets.len()),
            (90, Some(Duration::from_millis(50)), 2)
        );
    }

    #[test]
    fn each_mistake_is_named_with_its_line() {
        for (line, complaint) in [
            ("2s crash a", "has no action"),
            ("kill a", "begins with its time"),
            ("-2s kill a", "is not a time"),
            ("2s delay a by 50 for 1s", "is not a time"),
            ("2s kill r0-mem9", "\"r0-mem9\" is no part"),
            ("2s kill", "missing after `kill`"),
            ("2s kill a and b", "does not go with"),
            ("2s pause a", "for how long"),
            ("2s delay a for 1s", "by how much"),
            ("2s delay a by 2m for 1s", "over the limit"),
            ("2s cut a and b to a for 1s", "two sides"),
            ("2s cut a and a for 1s", "on both sides"),
            ("2s cut a, b for 1s", "no other part"),
            ("2s kill a for 1s for 2s", "comes twice"),
            ("300years kill a", "over the limit"),
        ] {
            let error = read_bytes(format!("1s kill b\n{line}\n").as_bytes()).unwrap_err();
            assert!(error.contains("line 2: ") && error.contains(complaint), "{line}: {error}");
        }
        assert!(read_bytes(b"# nothing\n").unwrap_err().contains("no steps"));
        assert!(read_bytes(&vec![b'#'; 2 << 20]).unwrap_err().contains("over the limit"));
    }
}
