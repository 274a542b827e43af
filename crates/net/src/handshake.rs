//! The three frames that open a link, with no I/O.
//!
//! The dialler says who it is and whom it wants. The listener answers with a proof that it knows the dialler's key,
//! and the dialler returns its own. Each proof covers both nonces and a binding to this very connection, so it can
//! be neither replayed nor relayed. The dialler's first frames follow its proof at once.

use crate::credentials::{Authority, Credentials, Key, Purpose};
use crate::error::LinkError;
use fatewire_wire::{Endpoint, Identity, Lane, PROTOCOL_VERSION, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The largest frame from a peer that has proved nothing yet.
pub const FRAME_BYTES_MAX: usize = 1024;

/// How long a dial and its handshake may take.
pub const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Hello {
    from: Identity,
    to: String,
    lane: Lane,
    nonce: Key,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Challenge { nonce: Key, proof: Key },
    OtherPart,
    NoSuchLane,
}

/// The version comes first and never moves, so that any two builds can tell each other that they differ.
fn versioned(message: &impl Serialize) -> Vec<u8> {
    [&PROTOCOL_VERSION.to_le_bytes()[..], &encode(message)].concat()
}

fn unversioned<T: DeserializeOwned>(frame: &[u8]) -> Result<T, LinkError> {
    let (version, message) = frame.split_first_chunk().ok_or(LinkError::Malformed)?;
    match u16::from_le_bytes(*version) {
        PROTOCOL_VERSION => Ok(decode(message)?),
        other => Err(LinkError::Version(other)),
    }
}

fn transcript(hello: &[u8], nonce: &Key, binding: &[u8]) -> Vec<u8> {
    encode(&(hello, nonce, binding))
}

/// The dialler's side.
pub struct Dialling {
    key: Key,
    hello: Vec<u8>,
}

impl Dialling {
    pub fn new(credentials: &Credentials, to: &Endpoint) -> Self {
        let from = credentials.identity().clone();
        let hello = versioned(&Hello { from, to: to.name.clone(), lane: to.lane, nonce: Key::random() });
        Self { key: credentials.key, hello }
    }

    /// The first frame.
    pub fn hello(&self) -> &[u8] {
        &self.hello
    }

    /// Checks the listener's answer, and returns the last frame.
    pub fn finish(&self, answer: &[u8], binding: &[u8]) -> Result<Key, LinkError> {
        let (nonce, proof) = match unversioned(answer)? {
            Answer::Challenge { nonce, proof } => (nonce, proof),
            Answer::OtherPart => return Err(LinkError::OtherPart),
            Answer::NoSuchLane => return Err(LinkError::NoSuchLane),
        };
        let transcript = transcript(&self.hello, &nonce, binding);
        if !self.key.derives(&Purpose::Listener(&transcript), &proof) {
            return Err(LinkError::Untrusted);
        }
        Ok(self.key.derive(&Purpose::Dialler(&transcript)))
    }
}

/// The listener's side.
pub struct Host {
    pub authority: Authority,
    pub name: String,
    pub pipelines: u16,
}

/// A dialler that has yet to prove its claim.
pub struct Challenged {
    from: Identity,
    lane: Lane,
    key: Key,
    transcript: Vec<u8>,
}

impl Host {
    /// The answer to a first frame, which is sent even if the link then ends.
    pub fn answer(&self, hello: &[u8], binding: &[u8]) -> (Vec<u8>, Result<Challenged, LinkError>) {
        let Hello { from, to, lane, .. } = match unversioned(hello) {
            Ok(hello) => hello,
            Err(error) => return (versioned(&()), Err(error)),
        };
        if to != self.name {
            return (versioned(&Answer::OtherPart), Err(LinkError::OtherPart));
        }
        let allowed = match (lane, &from) {
            (Lane::Control, from) => !matches!(from, Identity::Port(..)),
            (Lane::Data(pipeline), Identity::Part(_) | Identity::Port(..)) => pipeline.0 < self.pipelines,
            (Lane::Data(_), Identity::Operator | Identity::Tenant(_)) => false,
        };
        if !allowed {
            return (versioned(&Answer::NoSuchLane), Err(LinkError::NoSuchLane));
        }
        let (key, nonce) = (self.authority.key_of(&from), Key::random());
        let transcript = transcript(hello, &nonce, binding);
        let proof = key.derive(&Purpose::Listener(&transcript));
        (versioned(&Answer::Challenge { nonce, proof }), Ok(Challenged { from, lane, key, transcript }))
    }
}

impl Challenged {
    /// Checks the last frame, and returns who has dialled which lane.
    pub fn finish(self, proof: &[u8]) -> Result<(Identity, Lane), LinkError> {
        let proof = Key(proof.try_into().map_err(|_| LinkError::Malformed)?);
        if !self.key.derives(&Purpose::Dialler(&self.transcript), &proof) {
            return Err(LinkError::Untrusted);
        }
        Ok((self.from, self.lane))
    }
}
