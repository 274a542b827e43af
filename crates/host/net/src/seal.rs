//! Sealed pages, which pass through a switch without being decrypted.
//!
//! A sealed page is its ciphertext, followed by an *envelope* with the ciphertext's length in blocks, the tag and the key.
//! Each key seals one page once. The ciphertext may travel as it is, and the envelope only inside a link's
//! [records](crate::transport::Records).
//!
//! Any body of whole blocks is sealed like a page, as a [packed](packing) one is. In memory its ciphertext is still padded to a page.

use crate::error::LinkError;
use crate::queue::Queue;
use fatewire_wire::machine::{CONTROL_TAG, SEALED_PAGE_BYTES};
use fatewire_wire::{PAGE_SIZE, packing};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};

pub const KEY_BYTES: usize = 16;
pub const TAG_BYTES: usize = MAX_TAG_LEN;

pub const ENVELOPE_BYTES: usize = 1 + TAG_BYTES + KEY_BYTES;

pub const BLOCK_BYTES: usize = packing::GRAIN_BYTES;

const _: () = assert!(SEALED_PAGE_BYTES == PAGE_SIZE + ENVELOPE_BYTES);

pub fn cipher(key: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has the cipher's length"))
}

fn only_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

#[inline]
fn has_fixed_layout(head: &[u8]) -> bool {
    head.first().is_some_and(|tag| *tag != CONTROL_TAG)
}

/// Whether a frame's body is to be sealed between hosts.
#[inline]
pub fn has_plain_page(head: &[u8], body: &[u8]) -> bool {
    (body.len() == PAGE_SIZE || packing::is_body(body.len())) && has_fixed_layout(head)
}

#[inline]
pub fn has_sealed_page(head: &[u8], body: &[u8]) -> bool {
    body.len() == SEALED_PAGE_BYTES && has_fixed_layout(head)
}

/// Appends the ciphertext of `page` to `output`, and returns the envelope. The key must be used for nothing else.
pub fn seal(key: &[u8; KEY_BYTES], page: &[u8], output: &mut Queue) -> [u8; ENVELOPE_BYTES] {
    let length = output.extend(page).len();
    let tag = cipher(key).seal_in_place_separate_tag(only_nonce(), Aad::empty(), output.tail(length));
    let mut envelope = [u8::try_from(length / BLOCK_BYTES).expect("a page has few blocks"); _];
    envelope[1..][..TAG_BYTES].copy_from_slice(tag.expect("a page is short").as_ref());
    envelope[1 + TAG_BYTES..].copy_from_slice(key);
    envelope
}

/// The length of the ciphertext that goes with an envelope.
pub fn length(envelope: &[u8]) -> Result<usize, LinkError> {
    let length = envelope.first().map(|blocks| usize::from(*blocks) * BLOCK_BYTES);
    length.filter(|length| (1..=PAGE_SIZE).contains(length)).ok_or(LinkError::Malformed)
}

/// Replaces `plain` with `bytes`, after opening the sealed page with which those end.
pub fn open(bytes: &[u8], plain: &mut Vec<u8>) -> Result<(), LinkError> {
    let start = bytes.len().checked_sub(SEALED_PAGE_BYTES).ok_or(LinkError::Malformed)?;
    let envelope = &bytes[start + PAGE_SIZE..];
    let (length, (tag, key)) = (length(envelope)?, envelope[1..].split_at(TAG_BYTES));
    bytes[..start + length].clone_into(plain);
    plain.extend_from_slice(tag);
    cipher(key).open_in_place(only_nonce(), Aad::empty(), &mut plain[start..]).map_err(|_| LinkError::Altered)?;
    plain.truncate(start + length);
    Ok(())
}

/// The sealed form of the page that a machine is being shown, so that passing the page on needs no second sealing.
#[derive(Default)]
pub struct Forwarded {
    /// The address and the length of the plain page, which cannot change while it is shown.
    place: Option<(usize, usize)>,
    sealed: Vec<u8>,
}

impl Forwarded {
    /// `sealed` and `plain` are the two forms of one frame.
    pub fn begin(&mut self, sealed: &[u8], plain: &[u8]) {
        let start = sealed.len() - SEALED_PAGE_BYTES;
        sealed[start..].clone_into(&mut self.sealed);
        self.place = Some((plain[start..].as_ptr().addr(), plain.len() - start));
    }

    pub fn end(&mut self) {
        self.place = None;
    }

    /// The sealed form of `body` if it is that very page, and otherwise `body`.
    #[inline]
    pub fn or<'a>(&'a self, body: &'a [u8]) -> &'a [u8] {
        if self.place == Some((body.as_ptr().addr(), body.len())) { &self.sealed } else { body }
    }
}
