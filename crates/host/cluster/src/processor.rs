//! Asks a processor blade questions over its control link.

use anyhow::{Context, bail};
use fatewire_control_state::status::PartStatus;
use fatewire_net::{Connection, Credentials};
use fatewire_wire::processor::{Answer, Question};
use fatewire_wire::{Endpoint, Lane};
use std::time::Duration;

/// The timeout for a question that a processor blade can answer immediately.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// A link to a processor blade.
pub struct Processor {
    /// The name of the part.
    pub name: String,
    link: Connection,
}

impl Processor {
    /// Opens a control link to the processor blade `part`.
    pub fn dial(credentials: &Credentials, part: &PartStatus) -> anyhow::Result<Self> {
        let endpoint = Endpoint { name: part.name.clone(), address: part.address, lane: Lane::Control };
        Ok(Self { name: part.name.clone(), link: Connection::open(credentials, &endpoint)? })
    }

    /// Asks a question that the processor blade can answer immediately.
    pub fn ask(&mut self, question: &Question) -> anyhow::Result<Answer> {
        self.ask_and_wait(question, Duration::ZERO)
    }

    /// Asks a question whose answer may take up to `longer` more than usual.
    pub fn ask_and_wait(&mut self, question: &Question, longer: Duration) -> anyhow::Result<Answer> {
        let answer = self.link.call(question, ANSWER_TIMEOUT + longer);
        match answer.with_context(|| format!("cannot ask {}, whose state `fatewire status` shows", self.name))? {
            Answer::Refused(reason) => bail!(reason),
            answer => Ok(answer),
        }
    }
}
