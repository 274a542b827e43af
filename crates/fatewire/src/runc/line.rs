//! Reads the few parts of runc's command line that bear on a container's task. The rest is runc's to judge.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

/// The options that take a value: the global ones, and those of `create`, `run` and `exec`.
const WITH_VALUES: &str = "log log-format root criu rootless bundle b console-socket pidfd-socket pid-file preserve-fds \
                           cwd env e user u additional-gids g process p process-label apparmor cap c cgroup";

#[derive(Clone, Debug, Default)]
pub struct Line {
    /// The words before the verb.
    globals: Vec<OsString>,
    /// The verb and the words after it.
    rest: Vec<OsString>,
    options: Vec<(Vec<u8>, OsString)>,
    /// The verb, the container's id, and any others.
    operands: Vec<String>,
}

impl Line {
    pub fn parse(words: &[OsString]) -> Self {
        let (mut line, mut verb_at) = (Self::default(), words.len());
        let mut unread = words.iter().enumerate();
        while let Some((index, word)) = unread.next() {
            match word.as_bytes() {
                b"--" => {}
                [b'-', b'-', option @ ..] | [b'-', option @ ..] => {
                    let mut halves = option.splitn(2, |byte| *byte == b'=');
                    let name = halves.next().unwrap_or_default();
                    let takes_value = WITH_VALUES.split(' ').any(|known| known.as_bytes() == name);
                    let next = || Some(takes_value.then(|| unread.next())??.1.as_os_str());
                    let value = halves.next().map(OsStr::from_bytes).or_else(next).unwrap_or("true".as_ref());
                    line.options.push((name.into(), value.into()));
                }
                _ => {
                    verb_at = verb_at.min(index);
                    line.operands.push(word.to_string_lossy().into());
                }
            }
            if line.verb() == "exec" && line.operands.len() == 2 {
                break;
            }
        }
        (line.globals, line.rest) = (words[..verb_at].into(), words[verb_at..].into());
        line
    }

    pub fn verb(&self) -> &str {
        self.operand(0).unwrap_or_default()
    }

    pub fn operand(&self, index: usize) -> Option<&str> {
        self.operands.get(index).map(String::as_str)
    }

    /// The last value of the option that has these names.
    pub fn value(&self, names: &[&str]) -> Option<&OsStr> {
        let is_meant = |name: &[u8]| names.iter().any(|meant| meant.as_bytes() == name);
        self.options.iter().rfind(|(name, _)| is_meant(name)).map(|(_, value)| value.as_os_str())
    }

    pub fn has(&self, names: &[&str]) -> bool {
        self.value(names).is_some_and(|value| !matches!(value.as_bytes(), [b'0' | b'f' | b'F', ..]))
    }

    /// The whole command for runc, with `extra` just after the verb.
    pub fn words(&self, extra: &[OsString]) -> Vec<OsString> {
        let (verb, rest) = self.rest.split_at(self.rest.len().min(1));
        [&["runc".into()], &self.globals[..], verb, extra, rest].concat()
    }

    /// Runs runc with the same global options.
    pub fn runc(&self) -> Command {
        let mut command = Command::new("runc");
        command.args(&self.globals);
        // Podman gives most calls no `PATH`, and the C library would then look only in /bin and /usr/bin.
        if std::env::var_os("PATH").is_none() {
            command.env("PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin");
        }
        command
    }

    /// Runs runc with the same words.
    pub fn unchanged(&self) -> Command {
        let mut command = self.runc();
        command.args(&self.rest);
        command
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Line {
        Line::parse(&Vec::from_iter(text.split(' ').map(OsString::from)))
    }

    #[test]
    fn a_value_is_not_taken_for_the_verb_or_the_id() {
        let line = parse("--root run -log=/a=b --debug create -b exec box --detach=false --no-pivot");
        assert_eq!((line.verb(), line.operand(1), line.operand(2)), ("create", Some("box"), None));
        assert_eq!(line.value(&["log"]), Some("/a=b".as_ref()));
        assert!(line.has(&["no-pivot"]) && !line.has(&["detach", "d"]));
        assert_eq!(line.words(&["-x".into()])[5..8], ["create", "-x", "-b"]);
    }

    #[test]
    fn the_options_of_an_executed_command_are_its_own() {
        let line = parse("exec -t -e A=1 box ls --root / -h");
        assert_eq!((line.operand(1), line.value(&["root"]), line.has(&["h"])), (Some("box"), None, false));
    }
}
