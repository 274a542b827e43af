//! Converts the command line that formats 1 to 4 stored for a service into fields.
//!
//! Those releases all had the same flags, and stored only a `fatewire run --detach` that they had already parsed and
//! accepted. So this parser does not validate. It shares no code with the CLI, which is free to change its flags.

use bytesize::ByteSize;
use fatewire_wire::cap::Cap;
use fatewire_wire::service::{Membership, Program, Workload};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

/// The workload that `arguments` describe, or `None` if they are not those of a `fatewire run`.
pub(super) fn parse(arguments: &[OsString]) -> Option<Workload> {
    let (mut program, mut membership, mut cap) = (Program::default(), Membership::default(), None);
    let (mut words, mut is_after_run) = (arguments.iter(), false);
    while let Some(word) = words.next() {
        match word.as_bytes() {
            b"--" => break,
            b"--json" | b"--detach" => {}
            b"run" if !is_after_run => is_after_run = true,
            // Every other flag has a value, either after `=` or as the next word.
            [b'-', b'-', flag @ ..] => {
                let (flag, value) = match flag.iter().position(|byte| *byte == b'=') {
                    Some(at) => (&flag[..at], OsStr::from_bytes(&flag[at + 1..])),
                    None => (flag, words.next()?.as_os_str()),
                };
                match flag {
                    b"local" => cap = Some(Cap::Fixed(size(value.to_str()?)?)),
                    b"fate" => membership.class = Some(value.to_str()?.to_owned()),
                    b"group" => membership.group = Some(value.to_str()?.to_owned()),
                    b"memory-on" => program.memory_on.extend(value.to_str()?.split(',').map(String::from)),
                    b"map" => {
                        let (name, path) = value.to_str()?.split_once(':')?;
                        program.maps.push((name.to_owned(), path.into()));
                    }
                    // The processor blade has always supplied these itself at each attempt.
                    b"dir" | b"tenant" | b"rack" | b"name" | b"on" => {}
                    _ => return None,
                }
            }
            // The first word that is not a flag begins the program's own command line.
            _ => {
                program.command.push(word.clone());
                break;
            }
        }
    }
    program.command.extend(words.cloned());
    program.cap = cap?;
    (is_after_run && !program.command.is_empty()).then_some(Workload::Run(membership, program))
}

/// Parses a size as those releases did. A unit of one letter is binary, so `1G` is 1 GiB.
fn size(text: &str) -> Option<u64> {
    let is_one_letter = text.ends_with(|letter: char| "KMGTP".contains(letter.to_ascii_uppercase()));
    format!("{text}{}", if is_one_letter { "iB" } else { "" }).parse().ok().map(|ByteSize(bytes)| bytes)
}
