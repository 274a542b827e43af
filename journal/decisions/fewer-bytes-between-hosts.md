# Fewer bytes between hosts

This setting is gone: a class's pages are now [packed once](pages-packed-once.md).

## The problem

Two million operations a second are 66 Gbit/s into the switch and 85 out. On most real networks the wire is therefore the limit long before the switch's cores are,
and [a sealed page](sealed-pages.md) was always 4 KiB.

## The design

Whoever seals a page first packs it, with the codec that memory blades use for cold pages. The ciphertext is then one to eight blocks of 512 bytes, and the envelope has their number.
The switch passes a read on as it is. It unpacks a write once, to check it, and sends the ciphertext that it got to each replica. A write that had to wait in the switch is packed again.

Every link for pages has a switch at one end, so only switches read the setting. A bit in each record's header has the other end pack too. In memory a sealed page keeps its fixed size, so no state machine changed.

| Option | Verdict |
| --- | --- |
| Always | Lengths would give an eavesdropper an oracle, against the promise that no page can be read. Packing also [takes 8 µs](a-compressed-cache.md), twice what the switch spends on a whole operation. |
| Only while a link has a backlog | It has the same leak, and an attacker can cause a backlog. |
| Exact lengths | It saves 256 bytes a page on average, and shows far more. Blocks only make guessing slower, since an attacker can steer a page to the edge of one. |
| For each class | Better, since a tenant knows whether it has secrets. Blades would have to learn each group's class. Not built. |
| Blades store and return the packed form | They pack only cold pages, so that a miss stays short. A read therefore packs its page again. Handing over a cold page's stored bytes is the next step. |
| **For the whole topology, and off by default** | Chosen |

## Gain

One run each, in MiB that the switch sent:

| Program | Off | On |
| --- | --- | --- |
| Python with a large dictionary, 24 MiB local | 502 | 205 |
| g++ on `<regex>`, 40 MiB local | 175 | 63 |

The keys, the nonces and what is authenticated are as they were. [A later review](../checks/a-review-of-the-links-records.md) read the change.
