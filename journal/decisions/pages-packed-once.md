# Pages packed once

## The problem

On real machines [the switch's link was the limit](../measurements/where-a-racks-time-goes.md). [`compress_links`](fewer-bytes-between-hosts.md) saved its bytes, but the switch and both blades unpacked every write, and a blade packed every read.
It also applied to every tenant, although its lengths leak. In a prototype, one switch core carried 109,000 of real programs' pages a second without it, 114,000 with it, and 185,000 when only the port packed.

## The design

A class has `compress`, and the mapping tells the port. The port packs a whole page when its link leaves the host, and marks the request. Its reads say that they accept a packed answer. So the switch needs no table.

A packed page is just a shorter body, in steps of 512 bytes. Links seal any such body as they seal a page, and know nothing of the codec. The switch still relays a read unopened.

A memory blade keeps the bytes in a *lone* bundle of one frame. Windows could already read bundles, and the page table has no spare bit for another kind of frame. The packer moves a cold one into its span's bundle without using the codec.

| Option | Verdict |
| --- | --- |
| Blades keep the sealed bytes too, as the prototype did | It gained 124,000 against 109,000, within its noise. Windows, partial writes, scrubs and disks would each have needed to open pages, and a blade could not have told a bad tag from damage on its link. |
| The pager packs, and stores the result as part of a page | No change in the rack, but only for `run`, and the stale rest of a page would defeat the blades' packer. |
| Blades unpack each write, and pack each read | That is what disks do, and what any page gets that is stored whole. It costs a blade more than all else in a read. |
| Size classes, so that a hot page takes less than a frame | Not built. A page is packed into a bundle within 20 s anyway. |
| The switch checks that each write unpacks | Only for volumes, and while a blade is short, since those need the image. Otherwise bytes that do not unpack are one corrupt page, in a region that their writer could overwrite anyway. |

A bundle that did not unpack used to stop its blade. It is now a corrupt page, since a tenant can write one.

## Gain and cost

Twelve pipelines on 32 quiet cores, with `bench pages --compressible`, whose pages are noise and then zeros. Cells list three runs.

| | Without `compress` | With it |
| --- | --- | --- |
| Bytes that the switch sends for an operation | 5,441, 5,522, 5,510 | 3,530, 3,484, 3,433 |
| Millions a second | 1.47, 1.46, 1.21 | 1.22, 1.26, 1.05 |
| p99, ms | 3.9, 4.3, 5.9 | 5.5, 5.4, 6.8 |

So a full link carries 1.6 times the pages. Where cores bind it **loses** a seventh, and the prototype's gain did not show. We did not profile that, and have not timed real programs' pages.
