# A review of the links' records

A model that wrote none of this code read [sealed pages](../decisions/sealed-pages.md) as they are since [compression](../decisions/fewer-bytes-between-hosts.md) (cebf319f), against
[the manual](../../docs/security.md#pages-between-hosts). It read `seal.rs`, `transport/records.rs`, the driver's input and output, `packing.rs`, and what the switch and the fabric's emulation do with a sealed page.
It did not read the handshake, or the code of the cipher and of LZ4.

It found no way to read, change, replay or swap a page on the wire, and no repeated pair of key and nonce.

| Question | Answer |
| --- | --- |
| Are the new fields authenticated? | The count of blocks and the bit that asks for packing are in the header, which is associated data. The bit is obeyed only after the tag has passed. A page's length is in its envelope, inside the secret, and its own tag covers that length too. |
| Can a packed page pass for a whole one? | No. Eight blocks always mean whole, since a page is packed only if that saves a block. |
| Does packing reuse a key? | No. Whoever packs a page seals it under a fresh key, and a page that is passed on keeps its ciphertext. The padding is zeros inside the seal. |
| What is used before a tag is checked? | Only the header's three lengths, which bound a record at 49 KiB. |
| What does bad packed input do? | It is unpacked only after its tag has passed, by a library that forbids `unsafe`, into one zeroed page, and must fill that exactly. The switch does that for each write before a blade sees it, so a tenant closes only its own link, and all replicas get the same page. |
| How far can input grow? | Eight times, to 1 MiB for one read, in a buffer that a thread's links share. |
| What do lengths reveal? | What the manual says, if pages are packed. A tenant's own port code can turn packing on for its link, which shows only pages that it may read or write. |

## Found

| What | Done |
| --- | --- |
| **A flipped bit that lengthened a link's last record made the receiver wait for the rest.** A port with one miss in flight would have waited for ever. The test allowed that, and `check-bad-links.py` writes bytes that are never a valid length. | The header is followed by its inverse, and the test wants an error for every byte. That stops damage, and not an attacker, who could as well drop packets. |
| A record could have blocks that belonged to no page, and so were under no tag. Only the link's other end could send one, and they were skipped. | It is refused. A test gives the decoder 20,000 random records with genuine tags. |
| The test of bad packed input had three fixed cases. | Another spoils 5,000 real pages before their sealing. It found nothing. |
| The manual did not say what lengths show without packing: holes, and the sizes of partial writes. | It does. |
| The driver knows a sealed body by its length alone, 4,129 bytes. Every other body is at most a page, except a wait's reason, which is text and so is no valid envelope. | Left. A new kind of frame with a longer body would need a mark of its own. |
| If `fabric` is turned on while the switch holds a sealed answer, the delay line drops its mark. The frame is then too long for the port, which closes its link and asks again. | Left, since it costs one resend. It was read, and not reproduced. |
