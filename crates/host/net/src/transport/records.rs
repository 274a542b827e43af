//! Pages between hosts. After the TLS handshake, the link carries records of this form:
//!
//! | Bytes | What | Protection |
//! | --- | --- | --- |
//! | 1, 1, 2 | The number of pages, of their blocks, and of the secret's bytes | Associated data of the secret |
//! | 4 | The same, inverted | The same |
//! | Up to 4,096 each | The ciphertexts of [sealed pages](crate::seal) | Their own keys |
//! | Any | The *secret*: the frames without those ciphertexts, and then the offset of each in them | The link's key |
//! | 16 | The secret's tag | |
//!
//! Each direction has its own keys, from the TLS session. A nonce is the number of records so far, so none can be dropped,
//! repeated or reordered. A page is bound to its frame because its key and tag are in the same secret.

use super::{Medium, Side, Transport};
use crate::credentials::{Key, Purpose};
use crate::error::LinkError;
use crate::queue::{Queue, prefix, sealed_prefix};
use crate::scratch::{Input, Reading};
use crate::seal::{self, BLOCK_BYTES, ENVELOPE_BYTES, KEY_BYTES, TAG_BYTES};
use crate::socket::LinkSocket;
use fatewire_wire::PAGE_SIZE;
use ring::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce};
use std::mem;

const HEADER_BYTES: usize = 8;

/// The most that one record holds. None of it can be used until all has arrived.
const PAGES_MAX: usize = 8;
const FRAME_BYTES_MAX: usize = 16 << 10;

/// Each key is replaced after this many uses, which is far below the cipher's limit.
const USES_PER_KEY: u64 = 1 << 20;

const PAGE_KEYS_PER_BATCH: usize = 32;

/// An idle link keeps a buffer of at most this size.
const KEPT_BYTES_MAX: usize = 1 << 10;

/// A series of keys and nonces in which no pair repeats.
struct Series {
    secret: Key,
    uses: u64,
    key: Option<LessSafeKey>,
}

impl Series {
    fn new(secret: Key) -> Self {
        Self { secret, uses: 0, key: None }
    }

    fn next(&mut self) -> (&LessSafeKey, Nonce) {
        let (number, mut nonce) = (self.uses, [0; NONCE_LEN]);
        self.uses += 1;
        nonce[..size_of::<u64>()].copy_from_slice(&number.to_le_bytes());
        self.key.take_if(|_| number.is_multiple_of(USES_PER_KEY));
        let derive = || seal::cipher(&self.secret.derive(&Purpose::Period(number / USES_PER_KEY)).0[..KEY_BYTES]);
        (self.key.get_or_insert_with(derive), Nonce::assume_unique_for_key(nonce))
    }

    fn seal(&mut self, header: &[u8], text: &mut [u8]) -> impl AsRef<[u8]> + use<> {
        let (key, nonce) = self.next();
        key.seal_in_place_separate_tag(nonce, Aad::from(header), text).expect("a record is short")
    }
}

pub struct Records {
    sending: Series,
    receiving: Series,
    /// The keys of pages are cut from this series' key stream.
    key_stream: Series,
    page_keys: Vec<[u8; KEY_BYTES]>,
    /// The frames and the offsets of the record that is being filled. Its header and its pages end the output queue.
    frames: Vec<u8>,
    offsets: Vec<[u8; 2]>,
    page_bytes: usize,
    /// The start of a record whose end has yet to arrive.
    partial: Vec<u8>,
}

fn two_bytes(number: usize) -> [u8; 2] {
    u16::try_from(number).expect("a record is short").to_le_bytes()
}

/// The tag comes too late to show that a length was damaged: the receiver would wait for ever for the rest of a last record.
fn header(pages: u8, blocks: u8, [low, high]: [u8; 2]) -> [u8; HEADER_BYTES] {
    [pages, blocks, low, high, !pages, !blocks, !low, !high]
}

/// The number of pages and the length of the record with which `bytes` begin. An incomplete header gives its own length.
fn measure(bytes: &[u8]) -> Result<(usize, usize), LinkError> {
    let Some(&found @ [pages, blocks, low, high, ..]) = bytes.first_chunk::<HEADER_BYTES>() else {
        return Ok((0, HEADER_BYTES));
    };
    let is_damaged = found != header(pages, blocks, [low, high]);
    let (pages, page_bytes) = (usize::from(pages), usize::from(blocks) * BLOCK_BYTES);
    let secret = usize::from(u16::from_le_bytes([low, high]));
    if is_damaged
        || pages > PAGES_MAX
        || page_bytes > pages * PAGE_SIZE
        || !(2 * pages..=FRAME_BYTES_MAX + 2 * pages).contains(&secret)
    {
        return Err(LinkError::Altered);
    }
    Ok((pages, HEADER_BYTES + page_bytes + secret + TAG_BYTES))
}

impl Records {
    /// `secret` must be known only to the two ends, and belong to this one connection.
    pub fn new(secret: &Key, side: Side) -> Self {
        let series = |purpose| Series::new(secret.derive(&purpose));
        let from_dialler = side == Side::Dialler;
        let (page_keys, frames, offsets, partial) = Default::default();
        Self {
            sending: series(Purpose::Records { from_dialler }),
            receiving: series(Purpose::Records { from_dialler: !from_dialler }),
            key_stream: series(Purpose::PageKeys { from_dialler }),
            page_keys,
            frames,
            offsets,
            page_bytes: 0,
            partial,
        }
    }

    fn page_key(&mut self) -> [u8; KEY_BYTES] {
        if self.page_keys.is_empty() {
            self.page_keys.resize(PAGE_KEYS_PER_BATCH, [0; KEY_BYTES]);
            self.key_stream.seal(&[], self.page_keys.as_flattened_mut());
        }
        self.page_keys.pop().expect("it has just been filled")
    }

    /// Makes sure that a record is being filled, and has room for a page and `bytes` of frames.
    fn make_room(&mut self, bytes: usize, output: &mut Queue) {
        if self.offsets.len() == PAGES_MAX || self.frames.len() + bytes > FRAME_BYTES_MAX {
            self.finish_record(output);
        }
        if self.frames.is_empty() {
            output.extend(&[0; HEADER_BYTES]);
        }
    }

    fn finish_record(&mut self, output: &mut Queue) {
        if self.frames.is_empty() {
            return;
        }
        let page_bytes = mem::take(&mut self.page_bytes);
        let [pages, blocks] = [self.offsets.len(), page_bytes / BLOCK_BYTES].map(|count| two_bytes(count)[0]);
        self.frames.extend(self.offsets.drain(..).flatten());
        let header = header(pages, blocks, two_bytes(self.frames.len()));
        output.tail(HEADER_BYTES + page_bytes)[..HEADER_BYTES].copy_from_slice(&header);
        let tag = self.sending.seal(&header, output.extend(&self.frames));
        output.extend(tag.as_ref());
        self.frames.clear();
    }

    /// Appends the frames of one whole record to `plain`.
    fn open_record(&mut self, record: &mut [u8], plain: &mut Vec<u8>) -> Result<(), LinkError> {
        let ((count, _), (key, nonce)) = (measure(record)?, self.receiving.next());
        let (header, rest) = record.split_at_mut(HEADER_BYTES);
        let (pages, secret) = rest.split_at_mut(usize::from(header[1]) * BLOCK_BYTES);
        let secret = key.open_in_place(nonce, Aad::from(&*header), secret).map_err(|_| LinkError::Altered)?;
        let ((frames, offsets), mut done) = (secret.split_at(secret.len() - 2 * count), 0);
        let mut pages = &*pages;
        for offset in offsets.as_chunks().0 {
            let offset = usize::from(u16::from_le_bytes(*offset));
            plain.extend_from_slice(frames.get(mem::replace(&mut done, offset)..offset).ok_or(LinkError::Malformed)?);
            let page = pages.split_off(..seal::length(&frames[offset..])?).ok_or(LinkError::Malformed)?;
            plain.extend_from_slice(page);
            plain.resize(plain.len() + PAGE_SIZE - page.len(), 0);
        }
        plain.extend_from_slice(&frames[done..]);
        // No tag covers a block that belongs to no page.
        pages.is_empty().then_some(()).ok_or(LinkError::Malformed)
    }

    /// Appends to `plain` the frames of the records that `bytes` complete.
    fn decode(&mut self, mut bytes: &mut [u8], plain: &mut Vec<u8>) -> Result<(), LinkError> {
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some(record) = bytes.split_off_mut(..measure(bytes)?.1)
            {
                self.open_record(record, plain)?;
                continue;
            }
            let missing = measure(&self.partial)?.1 - self.partial.len();
            self.partial.reserve_exact(missing);
            self.partial.extend_from_slice(bytes.split_off_mut(..missing.min(bytes.len())).expect("it has that many"));
            if self.partial.len() == measure(&self.partial)?.1 {
                let mut record = mem::take(&mut self.partial);
                self.open_record(&mut record, plain)?;
            }
        }
        Ok(())
    }
}

impl Transport for Records {
    fn medium(&self) -> Medium {
        Medium::Network
    }

    fn binding(&self, _: std::net::SocketAddr) -> Result<Vec<u8>, LinkError> {
        unreachable!("TLS carries the part of the handshake that needs it")
    }

    fn carries_sealed_pages(&self) -> bool {
        true
    }

    fn read<'a>(&mut self, socket: &LinkSocket, mut reading: Reading<'a>) -> Result<Input<'a>, LinkError> {
        let count = socket.read(reading.buffer())?;
        reading.decoded(count, |bytes, plain| self.decode(bytes, plain))
    }

    fn queue(&mut self, head: &[u8], body: &[u8], output: &mut Queue) {
        if !seal::has_plain_page(head, body) && !seal::has_sealed_page(head, body) {
            for mut piece in [&prefix(head, body), head, body] {
                while !piece.is_empty() {
                    self.make_room(1, output);
                    let count = piece.len().min(FRAME_BYTES_MAX - self.frames.len());
                    self.frames.extend_from_slice(piece.split_off(..count).expect("it has that many"));
                }
            }
            return;
        }
        let (prefix, (page, envelope)) = (sealed_prefix(head), body.split_at(body.len().min(PAGE_SIZE)));
        self.make_room(prefix.len() + head.len() + ENVELOPE_BYTES, output);
        self.frames.extend_from_slice(&prefix);
        self.frames.extend_from_slice(head);
        self.offsets.push(two_bytes(self.frames.len()));
        let before = output.unsent().len();
        if envelope.is_empty() {
            let envelope = seal::seal(&self.page_key(), page, output);
            self.frames.extend_from_slice(&envelope);
        } else {
            // The receiver refuses an impossible length.
            output.extend(&page[..seal::length(envelope).unwrap_or(0)]);
            self.frames.extend_from_slice(envelope);
        }
        self.page_bytes += output.unsent().len() - before;
    }

    fn flush(&mut self, socket: &LinkSocket, output: &mut Queue) -> Result<bool, LinkError> {
        self.finish_record(output);
        self.frames.shrink_to(KEPT_BYTES_MAX);
        output.drain(|bytes| socket.write(bytes))
    }
}

#[cfg(test)]
mod tests;
