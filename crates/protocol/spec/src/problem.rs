//! Errors that point at the place in the file, and suggest the fix.

use annotate_snippets::{AnnotationKind, Level, Renderer, Snippet};
use std::ops::Range;

/// One mistake in a specification.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// The range of bytes in the text that the mistake is in.
    pub span: Range<usize>,
    /// What is wrong.
    pub what: String,
    /// What to do about it.
    pub fix: String,
}

impl Problem {
    /// The number of the mistake's line in `text`, counted from 1.
    pub fn line(&self, text: &str) -> usize {
        1 + text.bytes().take(self.span.start).filter(|byte| *byte == b'\n').count()
    }
}

/// Every mistake found, in the order of the text. There is at least one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {}", .0[0].what, .0[0].fix)]
pub struct Problems(pub Vec<Problem>);

impl Problems {
    /// Shows each mistake under its line of `text`, which was read from `path`.
    pub fn render(&self, path: &str, text: &str) -> String {
        let render = |problem: &Problem| {
            let place = Snippet::source(text).path(path).annotation(AnnotationKind::Primary.span(problem.span.clone()));
            let report = Level::ERROR.primary_title(&problem.what).element(place);
            Renderer::plain().render(&[report.element(Level::HELP.message(&problem.fix))])
        };
        self.0.iter().map(render).collect::<Vec<_>>().join("\n\n")
    }
}

/// The candidate that `word` is most likely a misspelling of.
pub fn nearest<'a>(word: &str, candidates: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    const ALIKE: f64 = 0.55;
    let word: String = word.chars().take(256).flat_map(char::to_lowercase).collect();
    let score = |candidate: &str| strsim::normalized_damerau_levenshtein(&word, &candidate.to_lowercase());
    let scored = candidates.into_iter().map(|candidate| (score(candidate), candidate));
    scored.filter(|(score, _)| *score >= ALIKE).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, candidate)| candidate)
}
