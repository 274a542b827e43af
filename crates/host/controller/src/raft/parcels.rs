//! Carries a large call and its answer in pieces, each of which is a call of its own.
//!
//! A snapshot can take a thin link longer than a call or a silent link is given. In pieces, only a lack of progress ends it, and
//! heartbeats pass in between.

use crate::calls::{self, PeerCall};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// The most bytes in one piece, and in one batch of entries unless a single one is larger. That is a tenth of a second at 20 Mbit/s.
pub const PIECE_BYTES: usize = 256 << 10;

/// A parcel that its caller has left alone for this long is dropped.
const ABANDONED_AFTER: Duration = super::peers::CALL_DEADLINE;

const GONE: &str = "the rest of the call is gone";

/// A step in the transfer of the parcel with a random id.
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// The piece of the encoded call that begins at this offset.
    Put(usize, ByteBuf),
    /// Makes the call, and is answered with the first piece of its answer.
    Open,
    /// Asks for the piece of the answer that begins at this offset.
    Take(usize),
}

/// Makes `call`. `step` makes one small call, and returns its answer.
pub async fn send<T: DeserializeOwned, Answer: Future<Output = Result<ByteBuf, String>>>(
    call: &PeerCall,
    step: impl Fn(PeerCall) -> Answer,
) -> Result<T, String> {
    let (id, request) = (rand::random(), fatewire_wire::encode(call));
    for (index, piece) in request.chunks(PIECE_BYTES).enumerate() {
        step(PeerCall::Parcel(id, Step::Put(index * PIECE_BYTES, ByteBuf::from(piece)))).await?;
    }
    let (mut piece, mut answer) = (step(PeerCall::Parcel(id, Step::Open)).await?, Vec::new());
    loop {
        answer.extend_from_slice(&piece);
        if piece.len() < PIECE_BYTES {
            return calls::answer(calls::split(&answer).map_err(|error| error.to_string())?.1);
        }
        piece = step(PeerCall::Parcel(id, Step::Take(answer.len()))).await?;
    }
}

/// The calls that are arriving and the answers that are being fetched, each with the time of its last step.
#[derive(Default)]
pub struct Parcels(Mutex<BTreeMap<u64, (Instant, Vec<u8>)>>);

impl Parcels {
    pub fn put(&self, id: u64, offset: usize, piece: &[u8]) -> Result<ByteBuf, &'static str> {
        let mut parcels = self.0.lock();
        let (_, mut bytes) = parcels.remove(&id).unwrap_or_else(|| (Instant::now(), Vec::new()));
        if bytes.len() != offset {
            return Err(GONE);
        }
        bytes.extend_from_slice(piece);
        parcels.insert(id, (Instant::now(), bytes));
        Ok(ByteBuf::new())
    }

    pub fn open(&self, id: u64) -> Result<PeerCall, &'static str> {
        let (_, bytes) = self.0.lock().remove(&id).ok_or(GONE)?;
        fatewire_wire::decode(&bytes).map_err(|_| GONE)
    }

    /// Keeps an answer's frame, and returns its first piece.
    pub fn pack(&self, id: u64, answer: Vec<u8>) -> Result<ByteBuf, &'static str> {
        self.0.lock().insert(id, (Instant::now(), answer));
        self.take(id, 0)
    }

    /// A piece of an answer. Only the last is short, and it ends the parcel.
    pub fn take(&self, id: u64, offset: usize) -> Result<ByteBuf, &'static str> {
        let mut parcels = self.0.lock();
        let (_, bytes) = parcels.remove(&id).ok_or(GONE)?;
        let rest = bytes.get(offset..).ok_or(GONE)?;
        let piece = ByteBuf::from(rest.get(..PIECE_BYTES).unwrap_or(rest));
        if piece.len() == PIECE_BYTES {
            parcels.insert(id, (Instant::now(), bytes));
        }
        Ok(piece)
    }

    pub fn drop_abandoned(&self) {
        self.0.lock().retain(|_, (at, _)| at.elapsed() < ABANDONED_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_of_any_length_ends_with_a_short_piece_and_is_then_gone() {
        for length in [0, 1, PIECE_BYTES, 2 * PIECE_BYTES + 1] {
            let (parcels, answer) = (Parcels::default(), (0..=250).cycle().take(length).collect::<Vec<u8>>());
            let mut pieces = vec![parcels.pack(7, answer.clone()).unwrap().into_vec()];
            while pieces.last().unwrap().len() == PIECE_BYTES {
                pieces.push(parcels.take(7, pieces.len() * PIECE_BYTES).unwrap().into_vec());
            }
            assert_eq!((pieces.concat(), parcels.take(7, 0)), (answer, Err(GONE)));
        }
    }

    #[test]
    fn a_replica_that_has_missed_the_first_pieces_refuses_the_rest() {
        assert_eq!(Parcels::default().put(7, PIECE_BYTES, b"rest"), Err(GONE));
    }
}
