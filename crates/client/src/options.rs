//! The options of a new task, and the search for a processor blade that admits it.

use crate::Error;
use crate::session::Session;
use fatewire_config::{Config, Part, socket};
use fatewire_sys::packet::PacketSocket;
use fatewire_wire::command::{NewTask, Refusal, TaskKind};
use fatewire_wire::view::PartKind;
use fatewire_wire::{PAGE_SIZE, RackId};
use rand::seq::SliceRandom;
use std::time::{Duration, Instant};

/// A call waits for its processor for the controller's command deadline plus this margin.
const ANSWER_MARGIN: Duration = Duration::from_secs(2);

/// The pause before trying again the processors that answered `Busy`.
const BUSY_PAUSE: Duration = Duration::from_millis(20);

/// How to open a task. The default is a library task of the default tenant and class, on any processor blade.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The task's name. The controller generates one if there is none.
    pub name: Option<String>,
    /// The task's tenant. With `None`, it is the tenant of `FATEWIRE_CREDENTIALS`, or else `default`.
    pub tenant: Option<String>,
    /// The task's fate class.
    pub class: Option<String>,
    /// The task's declared group, whose tasks fail together.
    pub group: Option<String>,
    /// The processor blade to run on, which must be on this host.
    pub on: Option<String>,
    /// The task's rack. It is not needed if `on` is set.
    pub rack: Option<RackId>,
    /// How the task reaches its memory.
    pub kind: TaskKind,
    /// The initial size of the task's private region, or zero for no private region.
    pub private_bytes: u64,
    /// Memory blades that must each hold a copy of the private region. The controller places the other copies.
    pub memory_on: Vec<String>,
    /// Regions and volumes to map as part of the admission.
    pub maps: Vec<String>,
    /// For a `run` task: its cap on local memory, for which its processor blade and its tenant must have room.
    pub local_bytes: u64,
    /// For a `run` task: whether that is the floor of a range, which its host must be able to guarantee.
    pub has_floor: bool,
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
            has_floor: self.has_floor,
            pid: 0,
            claim: None,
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

/// Tries `call` on each processor in turn, until one accepts it or refuses it for a reason that all of them share.
pub(crate) fn first_to_accept<T>(
    config: &Config,
    processors: &[&Part],
    call: impl Fn(&Session) -> Result<T, Error>,
) -> Result<(Session, T), Error> {
    let deadline = Instant::now() + config.timing.command_deadline();
    let attempt = |part: &Part| {
        let name = &part.name;
        let socket = socket::shortened(&config.folder.socket(name), PacketSocket::connect).map_err(|error| {
            Error::Unreachable(format!("cannot reach {name} ({error}); use `fatewire up`, or `fatewire start {name}`"))
        })?;
        let session = Session::new(socket, name, config.timing.command_deadline() + ANSWER_MARGIN);
        call(&session).map(|answer| (session, answer))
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
            // A paused processor uses up one whole call timeout. This limit lets the search go on after one such
            // processor, but not after two.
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
