//! Rebuilds an earlier pager's tables and slots from its [lists](super::lists), and enters them in a new one.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use fatewire_sys::page_map;
use zerocopy::FromBytes;

use super::lists::{Amendment, BATCH_SHEETS, RemotePages, Sheet};
use super::storage::{Pointer, Reader};
use super::{Inheritance, in_parallel};
use crate::Failure;
use crate::memory::chunk::{ENTRIES, Held};
use crate::memory::space::{Space, addresses, pages};
use crate::memory::table::{CHUNK_PAGES, Table, index};
use crate::pager::Pager;
use crate::remote::Remote;
use crate::remote::slots::{Census, DigestKey, Slots};
use crate::threads::lock;

/// The remote pages of one address space, ready for [`Space::inherit`].
#[derive(Default)]
pub struct InheritedTable(BTreeMap<u64, Held>);

impl InheritedTable {
    /// See [`Table::add_remote`].
    pub(super) fn enter(self, table: &mut Table) -> Result<(), u64> {
        self.0.into_iter().try_for_each(|(number, chunk)| table.add_remote(number, chunk))
    }

    /// Those that lie within `pages`.
    pub fn among(&self, pages: Range<u64>) -> impl Iterator<Item = u64> {
        pages.filter(|page| self.0.get(&(page / CHUNK_PAGES)).is_some_and(|it| it.get(index(*page)).slot.is_some()))
    }
}

/// The slots that the tables use, and the key of their digests, ready for [`Pager::inherit`].
pub struct InheritedRegion(Box<(Slots, DigestKey)>);

/// What is known of one chunk.
#[derive(Default)]
struct Plan<'a> {
    sheet: Option<&'a Sheet>,
    amendments: &'a [Amendment],
}

impl Inheritance {
    /// Reads the table of each list. It blocks.
    pub fn read_tables(
        self,
        remote: &dyn Remote,
        lists: &[RemotePages],
    ) -> Result<(Vec<InheritedTable>, InheritedRegion), Failure> {
        let mut plans = BTreeMap::<(usize, u64), Plan<'_>>::new();
        for (space, (sheets, amendments)) in lists.iter().map(RemotePages::parts).enumerate() {
            sheets.iter().for_each(|it| plans.entry((space, it.chunk.get())).or_default().sheet = Some(it));
            let number = |it: &Amendment| it.page.get() / CHUNK_PAGES;
            for group in amendments.chunk_by(|a, b| number(a) == number(b)) {
                plans.entry((space, number(&group[0]))).or_default().amendments = group;
            }
        }
        let (places, plans): (Vec<_>, Vec<_>) = plans.into_iter().unzip();
        let census = Census::new(remote.stripes());
        let chunks = in_parallel(&plans, |plans| build(plans, remote, &self.key, &census));
        let mut tables = Vec::from_iter(lists.iter().map(|_| InheritedTable::default()));
        let chunks = chunks.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        places.into_iter().zip(chunks).for_each(|((space, number), chunk)| _ = tables[space].0.insert(number, chunk));
        Ok((tables, InheritedRegion(Box::new((census.into_slots(), self.key)))))
    }
}

fn build(plans: &[Plan<'_>], remote: &dyn Remote, key: &DigestKey, census: &Census) -> Result<Vec<Held>, Failure> {
    let (mut reader, mut chunks) = (Reader::new(remote)?, Vec::with_capacity(plans.len()));
    for batch in plans.chunks(BATCH_SHEETS) {
        let wanted = Vec::from_iter(batch.iter().filter_map(|it| it.sheet).flat_map(|it| it.pages));
        let sheets = <[[Pointer; ENTRIES]]>::ref_from_bytes(reader.read(&wanted, key)?).expect("they are whole");
        let mut sheets = sheets.iter().copied();
        for Plan { sheet, amendments } in batch {
            let mut pointers = sheet.and_then(|_| sheets.next()).unwrap_or([Pointer::default(); _]);
            amendments.iter().for_each(|it| pointers[index(it.page.get())] = it.pointer);
            census.count(pointers.iter().filter_map(|it| Some((it.slot()?, it.digest()))))?;
            let mut chunk = Held::default();
            let entries = chunk.thaw(&mut Vec::new()).entries.iter_mut();
            entries.zip(&pointers).for_each(|(entry, pointer)| entry.slot = pointer.slot());
            chunk.pack();
            chunks.push(chunk);
        }
    }
    Ok(chunks)
}

impl Pager {
    /// Gives a new pager the key and the slots of the one before it.
    pub fn inherit(self: &mut Arc<Self>, region: InheritedRegion) {
        let ledger = Arc::get_mut(self).and_then(|it| Arc::get_mut(&mut it.ledger)).expect("nothing shares it yet");
        (*lock(&ledger.slots), ledger.key) = *region.0;
    }
}

impl Space {
    /// Enters the remote pages of a restored process, which has just been adopted. If this fails, the program must not run.
    pub fn inherit(&self, inherited: InheritedTable) -> io::Result<()> {
        let _events = self.exclusive();
        let (mut table, map) = (self.table(), self.page_map.get().ok_or(io::ErrorKind::PermissionDenied)?);
        for mapping in table.mapped.clone() {
            page_map::guards(map, addresses(mapping))?.into_iter().for_each(|guards| table.guard(pages(guards)));
        }
        let refuse = |page| io::Error::other(format!("its remote page {page:#x} is present, or is not paged"));
        inherited.enter(&mut table).map_err(refuse)
    }
}
