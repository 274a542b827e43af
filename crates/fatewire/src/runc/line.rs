//! Reads the few parts of runc's command line that bear on a container's task. The rest is runc's to judge.
//!
//! An unknown option may take a value, which would then pass for the verb or the id, and runc would run a container that is no
//! task. So such a line is refused, as is an unknown verb. One that is written with its value, as `--name=value`, is passed on.

use anyhow::bail;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

/// The names of options. Those that take a value end in an equals sign.
const GLOBAL_OPTIONS: &str = "debug systemd-cgroup version v log= log-format= root= criu= rootless= cgroup-manager=";
/// The verbs that bear on a task, and all their options.
const READ_VERBS: &str = "create run exec kill delete pause";
const VERB_OPTIONS: &str = "bundle= b= console-socket= pidfd-socket= pid-file= preserve-fds= no-pivot no-new-keyring detach d \
                            keep no-subreaper cwd= env= e= user= u= additional-gids= g= process= p= process-label= apparmor= \
                            cap= c= cgroup= tty t no-new-privs ignore-paused all a force f";
/// The verbs whose words are not read.
const OTHER_VERBS: &str = "checkpoint events features help h list ps restore resume spec start state update";

fn lists(names: &str, name: &str) -> bool {
    names.split(' ').any(|known| known == name)
}

#[derive(Clone, Debug, Default)]
pub struct Line {
    /// The words before the verb.
    globals: Vec<OsString>,
    /// The verb and the words after it.
    rest: Vec<OsString>,
    options: Vec<(String, OsString)>,
    /// The verb, the container's id, and any others.
    operands: Vec<String>,
}

impl Line {
    /// After an error it has the options that came before, which say where to report that.
    pub fn read(&mut self, words: &[OsString]) -> anyhow::Result<()> {
        let (mut unread, mut are_options_over) = (words.iter(), false);
        self.globals = words.into();
        while let Some(word) = unread.next() {
            match word.as_bytes() {
                b"--" if !are_options_over && !self.operands.is_empty() => are_options_over = true,
                [b'-', b'-', option @ ..] | [b'-', option @ ..] if !are_options_over => {
                    self.read_option(option, &mut unread)?;
                }
                _ => {
                    if self.operands.is_empty() {
                        self.rest = self.globals.split_off(words.len() - unread.len() - 1);
                    }
                    self.operands.push(word.to_string_lossy().into());
                    match self.verb() {
                        "exec" if self.operands.len() == 2 => break,
                        verb if lists(OTHER_VERBS, verb) => break,
                        verb if lists(READ_VERBS, verb) => {}
                        verb => bail!("fatewire-runc does not know the command {verb:?}"),
                    }
                }
            }
        }
        Ok(())
    }

    fn read_option(&mut self, option: &[u8], unread: &mut std::slice::Iter<'_, OsString>) -> anyhow::Result<()> {
        let mut halves = option.splitn(2, |byte| *byte == b'=');
        let name = String::from_utf8_lossy(halves.next().unwrap_or_default());
        let known = if self.operands.is_empty() { GLOBAL_OPTIONS } else { VERB_OPTIONS };
        let takes_value = lists(known, &format!("{name}="));
        if !takes_value && !lists(known, &name) && !lists("help h", &name) && !option.contains(&b'=') {
            bail!("fatewire-runc does not know the option --{name}; write it as --{name}=VALUE, or --{name}=true");
        }
        let next = || Some(takes_value.then(|| unread.next())??.as_os_str());
        let value = halves.next().map(OsStr::from_bytes).or_else(next).unwrap_or("true".as_ref());
        self.options.push((name.into(), value.into()));
        Ok(())
    }

    pub fn verb(&self) -> &str {
        self.operand(0).unwrap_or_default()
    }

    pub fn operand(&self, index: usize) -> Option<&str> {
        self.operands.get(index).map(String::as_str)
    }

    /// The last value of the option that has these names.
    pub fn value(&self, names: &[&str]) -> Option<&OsStr> {
        self.options.iter().rfind(|(name, _)| names.contains(&name.as_str())).map(|(_, value)| value.as_os_str())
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
        let mut line = Line::default();
        line.read(&Vec::from_iter(text.split(' ').map(OsString::from))).unwrap();
        line
    }

    #[test]
    fn an_id_may_look_like_an_option() {
        let line = parse("create -- -h");
        assert_eq!((line.operand(1), line.has(&["h"])), (Some("-h"), false));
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
    fn a_newer_option_is_passed_on_if_its_value_is_plain_to_see() {
        let line = parse("--cgroup-manager cgroupfs --newer=run create --newest=1 box");
        assert_eq!((line.verb(), line.operand(1), line.words(&[]).len()), ("create", Some("box"), 7));
    }

    #[test]
    fn the_options_of_an_executed_command_are_its_own() {
        let line = parse("exec -t -e A=1 box ls --root / -h");
        assert_eq!((line.operand(1), line.value(&["root"]), line.has(&["h"])), (Some("box"), None, false));
    }
}
