//! Takes the size and the mode of each file out of an image.
//!
//! CRIU would refuse to restore if either differs, when the source is gone. But a running program would only have seen its file
//! change, and [`compare`](crate::survey::compare) has already decided whether another host's copy will do.

use crate::criu::MAGIC_BYTES;
use anyhow::Context;
use prost::encoding::{self, DecodeContext};

/// The name of the image's file.
pub const FILE: &str = "files.img";

/// The field of CRIU's `file_entry` that describes a regular file or a folder.
const REGULAR: u32 = 3;
/// The fields `size` and `mode` of that.
const CHECKED: [u32; 2] = [8, 10];

pub fn unchecked(file: &[u8]) -> anyhow::Result<Vec<u8>> {
    let (magic, mut rest) = file.split_at_checked(MAGIC_BYTES).context("its files are missing")?;
    let mut edited = magic.to_vec();
    while let Some((length, entries)) = rest.split_first_chunk() {
        let (entry, mut new);
        (entry, rest) = entries.split_at_checked(u32::from_le_bytes(*length) as usize).context("a file is cut off")?;
        new = Vec::with_capacity(entry.len());
        for (tag, mut field) in fields(entry)? {
            if tag == REGULAR {
                encoding::decode_key(&mut field).and_then(|_| encoding::decode_varint(&mut field))?;
                let kept = fields(field)?.into_iter().filter(|(tag, _)| !CHECKED.contains(tag));
                encoding::bytes::encode(REGULAR, &Vec::from_iter(kept.flat_map(|(_, it)| it).copied()), &mut new);
            } else {
                new.extend(field);
            }
        }
        edited.extend(u32::try_from(new.len())?.to_le_bytes().into_iter().chain(new));
    }
    Ok(edited)
}

/// The tag and all the bytes of each field of a message. A decoder would drop those that a later CRIU adds.
fn fields(mut message: &[u8]) -> anyhow::Result<Vec<(u32, &[u8])>> {
    let mut fields = Vec::new();
    while !message.is_empty() {
        let start = message;
        let (tag, kind) = encoding::decode_key(&mut message)?;
        encoding::skip_field(kind, tag, &mut message, DecodeContext::default())?;
        fields.push((tag, &start[..start.len() - message.len()]));
    }
    Ok(fields)
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_the_size_and_the_mode_of_a_regular_file_go() {
        let image = |regular: &[u8]| {
            let (length, pipe) = (u8::try_from(regular.len()).unwrap(), [4, 0, 0, 0, 8, 2, 8 << 3, 9]);
            [b"12345678", &[length + 4, 0, 0, 0, 8, 1, 3 << 3 | 2, length][..], regular, &pipe].concat()
        };
        let saved = image(&[6 << 3 | 2, 1, b'/', 8 << 3, 0x80, 1, 10 << 3, 7, 15 << 3, 1]);
        assert_eq!(super::unchecked(&saved).unwrap(), image(&[6 << 3 | 2, 1, b'/', 15 << 3, 1]));
        assert!(super::unchecked(&saved[..saved.len() - 1]).is_err());
    }
}
