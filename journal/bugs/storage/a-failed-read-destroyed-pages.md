# A failed read destroyed pages (disk-9, disk-2)

**Found** by a model tester, with a disk that failed reads for 0.1 s. Two writes cost a storage blade 1,022 other pages, and writes of 512 bytes erased pages on a disk-memory blade.

**Cause.** Both stores took "cannot read now" for "lost", replaced what they could not read, and told nobody. An earlier fix stopped the blade only if the first three blocks failed too.

**Fix.** A leaf that cannot be read is buried under the new one, keeps its slots, and supplies its pages once the disk reads it. A disk-memory blade keeps the new bytes in memory
beside the old slot. Both tell the switch, which repairs the pages. Two more of the kind: a catch-up no longer overwrites an image that has the right checksum with "corrupt", and a start
without a seal refuses if it met a bad block.

Stopping the blade was the obvious fix. It makes two bad sectors fatal for a volume's only copy, and stops both blades of a shared disk. The first draft freed the images that had been
overwritten above a buried leaf. A clone may have freed those already, so they are leaked.

**Cost.** A store that has a buried leaf does not open in an earlier release. Pages that are overwritten meanwhile leak their slots.

**Tests.** The scripts, `a_change_while_a_leaf_cannot_be_read_costs_no_other_page_in_the_copy_or_its_clone` and `a_write_to_part_of_a_page_that_cannot_be_read_keeps_the_rest`.
