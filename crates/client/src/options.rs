//! What a task is to be, and the search for a processor blade that takes it.

use crate::Error;
use crate::session::Session;
use fatewire_config::{Config, Part, socket};
use fatewire_sys::packet::PacketSocket;
use fatewire_wire::command::{NewTask, Refusal, TaskKind};
use fatewire_wire::local::{Answer, Call};
use fatewire_wire::view::PartKind;
use fatewire_wire::{PAGE_SIZE, RackId};
use rand::seq::SliceRandom;
use std::time::{Duration, Instant};

/// How much longer than the controller's own deadline a call waits for its processor.
const ANSWER_MARGIN: Duration = Duration::from_secs(2);

/// The pause before asking again processors that were about to be ready.
const BUSY_PAUSE: Duration = Duration::from_millis(20);

/// How to open a task. The default is a library task of the default tenant and class, on any processor blade.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Its name. The controller makes one up if there is none.
    pub name: Option<String>,
    /// Whose it is. With none, the tenant of `FATEWIRE_CREDENTIALS`, or else `default`.
    pub tenant: Option<String>,
    /// Its fate class.
    pub class: Option<String>,
    /// Its declared group, whose tasks fail together.
    pub group: Option<String>,
    /// The processor blade to run on, which must be on this host.
    pub on: Option<String>,
    /// Its rack, unless `on` settles that.
    pub rack: Option<RackId>,
    /// How it reaches its memory.
    pub kind: TaskKind,
    /// The first size of its private region. Zero for none.
    pub private_bytes: u64,
    /// Memory blades that must each hold a copy of its private region. The controller picks the rest.
    pub memory_on: Vec<String>,
    /// Regions and volumes to map in the same step.
    pub maps: Vec<String>,
    /// For a `run` task: its cap on local memory, for which its processor blade and its tenant must have room.
    pub local_bytes: u64,
}

impl Options {
    pub(crate) fn new_task(&self, tenant: String) -> NewTask {
        NewTask {
            name: self.name.clone(),
            tenant,
            class: self.class.clone(),
            group: self.group.clone(),
            kind: self.kind,
            private_pages: self.private_bytes.div_ceil(PAGE_SIZE as u64),
            memory_on: self.memory_on.clone(),
            maps: self.maps.clone(),
            local_bytes: self.local_bytes,
            pid: 0,
        }
    }

    /// The processors that may take the task, in random order.
    pub(crate) fn processors<'a>(&self, config: &'a Config) -> Result<Vec<&'a Part>, Error> {
        let Some(name) = &self.on else {
            let mut parts: Vec<_> = config.local_processors(config.rack(self.rack)?).collect();
            parts.shuffle(&mut rand::rng());
            return Ok(parts);
        };
        let part = config.part(name)?;
        let flaw = if part.kind != PartKind::Processor {
            "is not a processor blade; `fatewire status` lists them".into()
        } else if self.rack.is_some_and(|rack| rack != part.rack) {
            format!("is in rack {}; leave out --rack", part.rack)
        } else if part.host != config.host {
            format!("is on host {}; run this there, or use `fatewire run --detach`", part.host)
        } else {
            return Ok(vec![part]);
        };
        Err(Refusal::Invalid(format!("{name} {flaw}")).into())
    }
}

/// Makes `call` on each processor in turn, until one accepts it or refuses it for a reason that all of them share.
pub(crate) fn first_to_accept(config: &Config, processors: &[&Part], call: &Call) -> Result<(Session, Answer), Error> {
    let deadline = Instant::now() + config.timing.command_deadline();
    let attempt = |part: &Part| {
        let name = &part.name;
        let socket = socket::shortened(&config.folder.socket(name), PacketSocket::connect).map_err(|error| {
            Error::Unreachable(format!("cannot reach {name} ({error}); use `fatewire up`, or `fatewire start {name}`"))
        })?;
        let session = Session::new(socket, name, config.timing.command_deadline() + ANSWER_MARGIN);
        session.call(call.clone()).map(|answer| (session, answer))
    };
    let mut last =
        Error::Unreachable("this host has no processor blade in that rack; choose another with --rack".into());
    loop {
        let (mut busy, mut full) = (None, None);
        for part in processors {
            match attempt(part) {
                Err(error @ Error::Refused(Refusal::Busy(_))) => busy = Some(error),
                Err(error @ (Error::Unreachable(_) | Error::Refused(Refusal::Fenced(_)))) => last = error,
                Err(error @ Error::Refused(Refusal::NoLocalRoom(_))) => full = Some(error),
                settled => return settled,
            }
            // One processor that is paused must not use up the time of all the others, but two may.
            if Instant::now() > deadline + 2 * ANSWER_MARGIN {
                break;
            }
        }
        if busy.is_none() || Instant::now() > deadline {
            return Err(busy.or(full).unwrap_or(last));
        }
        std::thread::sleep(BUSY_PAUSE);
    }
}
