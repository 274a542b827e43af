//! The control page is memory that a processor blade shares with one task. The blade uses it to stop the task from
//! acting on answers, even while the task's process is paused.
//!
//! Failover depends on two orderings, in which every access is sequentially consistent:
//!
//! - A port records a touch, *then* looks at the state and the switch epoch ([`ControlPage::check_delivery`]).
//! - The processor writes the switch epoch ([`ControlPage::set_switch`]), *then* reads the touches ([`ControlPage::touch`]).
//!
//! So an answer from an old switch is either in the processor's report to the new switch, or is never delivered. The
//! task can write anything to this page, so the processor keeps its own copy of everything that it bases a decision on.

use crate::cap::{Cap, Share};
use crate::command::Attachment;
use crate::domain::Edge;
use crate::pool::Seat;
use crate::usage::Paging;
use crate::watermarks::Watermarks;
use crate::{Generation, MapId, SwitchEpoch, Time};
use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The most regions and volumes that one task may map at once.
pub const MAPPINGS_PER_TASK_MAX: usize = 1024;

// The layout, in words. The first cache line is read for every answer, so the task writes nothing there.
const STATE: usize = 0;
const SWITCH_EPOCH: usize = 1;
const LEASE: usize = 2;
const FLAGS: usize = 3;
const CELLS_USED: usize = 4;
const TEARDOWN: usize = 5;
const NOTICE: usize = 6;
const GAUGES: usize = 8;
const SHORTAGE: usize = 14;
const PAGING: usize = 16;
const SWITCH: Range<usize> = 32..64;
const CAUSE: Range<usize> = 64..160;
const WAITING: Range<usize> = 160..224;
const SEAT: Range<usize> = 224..224 + Seat::WORDS;
const CAP: Range<usize> = SEAT.end..SEAT.end + 4;
const CELLS: usize = CAP.end;
const _: () = assert!(PAGING + Paging::WORDS <= SWITCH.start);
const WORDS: usize = CELLS + 2 * MAPPINGS_PER_TASK_MAX;

// The bits of the word `FLAGS`.
const STOP_ASKED: u64 = 1;
const KEEP_COVERED: u64 = 2;
const SHARES_LINKS: u64 = 4;
const IS_LOCKED: u64 = 8;

// A cell is two words: the mapping's id, and then a tag, a generation and an edge. The tag is the low bits of the id.
// It keeps a late answer from being recorded in a cell that has since been given to another mapping.
const EDGE_MASK: u64 = Edge::TOUCHED.0 as u64;
const GENERATION_SHIFT: u32 = 2;
const TAG_SHIFT: u32 = 34;

/// The state of a task. `Failed` and `Ended` are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Answers may be delivered.
    Open,
    /// The task may be about to fail: answers wait, and a `run` task freezes. Each hold has its own number.
    Held(u32),
    /// The task has failed, for the reason in [`ControlPage::cause`].
    Failed,
    /// The task has ended cleanly.
    Ended,
}

/// What a port must do with an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Return the answer to the caller.
    Deliver,
    /// Drop the answer and keep the request. The doorbell rings when the hold ends.
    Held,
    /// The answer came from a replaced switch. Send the request again, to [`ControlPage::switch`].
    OtherSwitchEpoch,
    /// The task has failed or ended, and gets no more answers.
    Shut,
}

/// The active switch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Switch {
    /// The epoch in which the switch is active.
    pub switch_epoch: SwitchEpoch,
    /// The switch's name.
    pub name: String,
    /// The switch's address.
    pub address: SocketAddr,
}

/// The place in the control page that records one mapping's touches, that is, whether the task has read or written it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cell {
    /// The cell's position, below [`MAPPINGS_PER_TASK_MAX`].
    pub index: usize,
    /// The mapping.
    pub mapping: MapId,
}

/// A number that a task publishes for `status`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gauge {
    /// The first process of a `run` task.
    Pid,
    /// Not zero while a `run` task's program may be failing. The pager sets it before the program's descriptors close,
    /// which is the first that other tasks can learn of it.
    Failing,
    /// How often the guard of a pager has been woken, as the processor does when the pager is late to obey. It is a futex.
    Nudges,
    /// See [`Checks`](crate::checks::Checks).
    Ready,
    /// Not zero while a `run` task dozes. Its program is frozen and its ports are idle, and its pager reads the state and the
    /// lease after it has cleared this. So whoever writes those and *then* finds this set need not wake the task.
    Dozing,
    /// A pager clears this before it asks for a turn to wake, and the processor sets it to give one.
    Turn,
}

/// A lack of memory on the processor blade's host, or in one of its cgroups. Sizes are in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortage {
    /// The limit that is nearly reached.
    pub total: u64,
    /// What is left under it.
    pub available: u64,
    /// Whether the host has memory blades too.
    pub holds_remote_memory: bool,
}

/// The memory behind a control page or watermarks: a shared mapping on a real host, and a vector in the simulator.
pub type Words = Arc<dyn AsRef<[AtomicU64]> + Send + Sync>;

pub(crate) fn on_heap(words: usize) -> Words {
    Arc::new((0..words).map(|_| AtomicU64::new(0)).collect::<Vec<_>>())
}

/// A handle to one task's control page.
#[derive(Clone)]
pub struct ControlPage {
    words: Words,
    /// The watermarks of the task's volumes that this process has mapped.
    watermarks: Arc<Mutex<BTreeMap<MapId, Watermarks>>>,
}

impl ControlPage {
    /// The size, in words, of a control page together with the watermarks of the volumes in `maps`, which follow it.
    pub fn words(maps: &[Attachment]) -> usize {
        WORDS + maps.iter().filter(|it| it.durable).map(|volume| Watermarks::words(volume.extents.len())).sum::<usize>()
    }

    /// Interprets `words`, of the size given by [`ControlPage::words`], as the control page of a task that was admitted
    /// with `maps`. Zeroed memory is an open control page.
    pub fn new(words: Words, maps: &[Attachment]) -> Self {
        let (mut all, mut first) = (BTreeMap::new(), WORDS);
        for volume in maps.iter().filter(|it| it.durable) {
            all.insert(volume.mapping, Watermarks::new(words.clone(), first));
            first += Watermarks::words(volume.extents.len());
        }
        Self { words, watermarks: Arc::new(Mutex::new(all)) }
    }

    /// The memory that the page is in.
    pub fn memory(&self) -> &Words {
        &self.words
    }

    /// An open control page in private memory, for the simulator and for tests.
    pub fn on_heap(maps: &[Attachment]) -> Self {
        Self::new(on_heap(Self::words(maps)), maps)
    }

    /// Adds `edge` to a mapping's touches in `generation`. A later generation replaces the touches of an earlier one.
    #[inline]
    pub fn record(&self, cell: Cell, generation: Generation, edge: Edge) {
        let fresh = cell.mapping.0 << TAG_SHIFT | u64::from(generation.0) << GENERATION_SHIFT;
        let _ = self.word(CELLS + 2 * cell.index + 1).fetch_update(SeqCst, SeqCst, |old| {
            let new = if old & !EDGE_MASK == fresh { old } else { fresh } | u64::from(edge.0) & EDGE_MASK;
            (new > old && new >> TAG_SHIFT == old >> TAG_SHIFT).then_some(new)
        });
    }

    /// Records a touch, unless `edge` is [`Edge::NONE`], and then says what to do with an answer from `switch_epoch`.
    #[inline]
    pub fn check_delivery(
        &self,
        cell: Cell,
        generation: Generation,
        edge: Edge,
        switch_epoch: SwitchEpoch,
    ) -> Delivery {
        // An answer that comes too late may have a generation that the controller has forgotten.
        let is_timely = self.switch_epoch() == switch_epoch;
        if edge != Edge::NONE && (is_timely || generation <= self.touch(cell).0) {
            self.record(cell, generation, edge);
        }
        match self.state() {
            State::Open if is_timely && self.switch_epoch() == switch_epoch => Delivery::Deliver,
            State::Open => Delivery::OtherSwitchEpoch,
            State::Held(_) => Delivery::Held,
            State::Failed | State::Ended => Delivery::Shut,
        }
    }

    /// The task's state.
    #[inline]
    pub fn state(&self) -> State {
        match halves(self.word(STATE).load(SeqCst)) {
            (_, 0) => State::Open,
            (hold, 1) => State::Held(hold),
            (_, 2) => State::Ended,
            _ => State::Failed,
        }
    }

    /// Changes the task's state, unless it is final. To fail the task with a cause, use [`ControlPage::fail`].
    pub fn set_state(&self, state: State) {
        let word = match state {
            State::Open => 0,
            State::Held(hold) => u64::from(hold) << 32 | 1,
            State::Ended => 2,
            State::Failed => 3,
        };
        let _ = self.word(STATE).fetch_update(SeqCst, SeqCst, |old| (halves(old).1 < 2).then_some(word));
    }

    /// Fails the task, unless its state is final.
    pub fn fail(&self, cause: &str) {
        if matches!(self.state(), State::Open | State::Held(_)) {
            self.write_text(CAUSE, cause);
            self.set_state(State::Failed);
        }
    }

    /// Why the task failed. The text is empty until then.
    pub fn cause(&self) -> String {
        self.read_text(CAUSE).unwrap_or_default()
    }

    /// The switch epoch whose answers may be delivered. It is zero until the rack has had an active switch.
    #[inline]
    pub fn switch_epoch(&self) -> SwitchEpoch {
        SwitchEpoch(self.word(SWITCH_EPOCH).load(SeqCst))
    }

    /// The switch to dial, or `None` while there is none or the field is being written. The doorbell rings after each
    /// change.
    pub fn switch(&self) -> Option<Switch> {
        let text = self.read_text(SWITCH)?;
        let mut fields = text.splitn(3, ' ');
        let (switch_epoch, address) = (SwitchEpoch(fields.next()?.parse().ok()?), fields.next()?.parse().ok()?);
        Some(Switch { switch_epoch, address, name: fields.next()?.into() })
    }

    /// Names the active switch. From now on, no answer from another switch epoch is delivered.
    pub fn set_switch(&self, switch: &Switch) {
        self.write_text(SWITCH, &format!("{} {} {}", switch.switch_epoch, switch.address, switch.name));
        self.word(SWITCH_EPOCH).store(switch.switch_epoch.0, SeqCst);
    }

    /// The time until which a `run` task may run, and a mount may answer from its cache.
    pub fn lease(&self) -> Time {
        Time(self.word(LEASE).load(SeqCst))
    }

    /// Whether the task has locked the page's file, for as long as its process lives.
    pub fn is_locked(&self) -> bool {
        self.word(FLAGS).load(SeqCst) & IS_LOCKED != 0
    }

    /// Sets [`ControlPage::is_locked`].
    pub fn set_locked(&self) {
        self.word(FLAGS).fetch_or(IS_LOCKED, SeqCst);
    }

    /// Renews the lease.
    pub fn set_lease(&self, until: Time) {
        self.word(LEASE).store(until.0, SeqCst);
    }

    /// The time before which a failed task should not start to exit, so that other tasks get their notices first.
    pub fn teardown(&self) -> Time {
        Time(self.word(TEARDOWN).load(SeqCst))
    }

    /// When the processor blade delivered the task's failure notice, if it has.
    pub fn notice(&self) -> Time {
        Time(self.word(NOTICE).load(SeqCst))
    }

    /// Sets [`ControlPage::notice`] and [`ControlPage::teardown`]. Call this before [`ControlPage::fail`].
    pub fn set_notice(&self, now: Time, teardown: Time) {
        self.word(NOTICE).store(now.0, SeqCst);
        self.word(TEARDOWN).store(teardown.0, SeqCst);
    }

    /// Whether `fatewire stop` has asked the task to end.
    pub fn stop_asked(&self) -> bool {
        self.word(FLAGS).load(SeqCst) & STOP_ASKED != 0
    }

    /// Asks the task to end cleanly.
    pub fn ask_stop(&self) {
        self.word(FLAGS).fetch_or(STOP_ASKED, SeqCst);
    }

    /// Whether a mount that stops must leave its file system in place, because nobody has asked for it to be unmounted.
    pub fn keeps_folder_covered(&self) -> bool {
        self.word(FLAGS).load(SeqCst) & KEEP_COVERED != 0
    }

    /// Sets [`ControlPage::keeps_folder_covered`]. Call this before [`ControlPage::ask_stop`].
    pub fn keep_folder_covered(&self) {
        self.word(FLAGS).fetch_or(KEEP_COVERED, SeqCst);
    }

    /// Whether the task's quiet ports are to use their processor blade's relay, if it has one.
    #[inline]
    pub fn shares_links(&self) -> bool {
        self.word(FLAGS).load(Relaxed) & SHARES_LINKS != 0
    }

    /// Sets [`ControlPage::shares_links`]. Each port follows at its next request.
    pub fn share_links(&self, shares: bool) {
        if shares {
            self.word(FLAGS).fetch_or(SHARES_LINKS, SeqCst);
        } else {
            self.word(FLAGS).fetch_and(!SHARES_LINKS, SeqCst);
        }
    }

    /// The cap that a `run` task has been resized to. It is `None` if there is none, and while it is being written. The
    /// doorbell rings after each change.
    pub fn cap(&self) -> Option<Cap> {
        let serial = || self.word(CAP.start).load(SeqCst);
        let (before, [budget, min, max]) = (serial(), [1, 2, 3].map(|index| self.word(CAP.start + index).load(SeqCst)));
        (before > 0 && before % 2 == 0 && before == serial()).then(|| match (budget, max) {
            (1.., _) => Cap::Auto(Share::from_ppm(budget)),
            _ if min == max => Cap::Fixed(min),
            _ => Cap::Pooled { min, max: Some(max).filter(|max| *max > 0) },
        })
    }

    /// Sets [`ControlPage::cap`].
    pub fn set_cap(&self, cap: Cap) {
        self.word(CAP.start).fetch_or(1, SeqCst);
        let words = [cap.stall_budget().map_or(0, Share::ppm), cap.floor_bytes(), cap.max_bytes().unwrap_or(0)];
        for (index, value) in (CAP.start + 1..).zip(words) {
            self.word(index).store(value, SeqCst);
        }
        self.word(CAP.start).fetch_add(1, SeqCst);
    }

    /// The task's seat in its host's pool of local memory.
    pub fn seat(&self) -> Seat<'_> {
        Seat(&(*self.words).as_ref()[SEAT])
    }

    /// The host's shortage, if it has one.
    pub fn shortage(&self) -> Option<Shortage> {
        let [total, rest] = [0, 1].map(|index| self.word(SHORTAGE + index).load(SeqCst));
        (total > 0).then_some(Shortage { total, available: rest >> 1, holds_remote_memory: rest & 1 == 1 })
    }

    /// Sets [`ControlPage::shortage`].
    pub fn set_shortage(&self, shortage: Option<Shortage>) {
        if let Some(it) = shortage {
            self.word(SHORTAGE + 1).store(it.available << 1 | u64::from(it.holds_remote_memory), SeqCst);
        }
        self.word(SHORTAGE).store(shortage.map_or(0, |it| it.total), SeqCst);
    }

    /// Finds the cell of a mapping. The search is linear, so a port caches the result.
    pub fn cell(&self, mapping: MapId) -> Option<Cell> {
        let used = (halves(self.word(CELLS_USED).load(SeqCst)).1 as usize).min(MAPPINGS_PER_TASK_MAX);
        let index = (0..used).find(|index| self.word(CELLS + 2 * index).load(SeqCst) == mapping.0)?;
        Some(Cell { index, mapping })
    }

    /// Assigns `cell` to its mapping, and clears the cell's touches.
    pub fn assign(&self, cell: Cell) {
        self.word(CELLS + 2 * cell.index + 1).store(cell.mapping.0 << TAG_SHIFT, SeqCst);
        self.word(CELLS + 2 * cell.index).store(cell.mapping.0, SeqCst);
        self.word(CELLS_USED).fetch_max(cell.index as u64 + 1, SeqCst);
    }

    /// The latest generation of a mapping that is known here, and whether the task's ports have read or written it in
    /// that generation.
    #[inline]
    pub fn touch(&self, cell: Cell) -> (Generation, Edge) {
        let word = self.word(CELLS + 2 * cell.index + 1).load(SeqCst);
        (Generation(halves(word >> GENERATION_SHIFT).1), Edge(word.to_le_bytes()[0] & Edge::TOUCHED.0))
    }

    /// Adds the watermarks of a volume that was mapped after the admission. A port cannot attach the volume until this
    /// is done.
    pub fn keep_watermarks(&self, mapping: MapId, watermarks: Watermarks) {
        self.kept_watermarks().insert(mapping, watermarks);
    }

    /// Whether a cell's mapping has yet to end.
    #[inline]
    pub fn is_mapped(&self, cell: Cell) -> bool {
        self.word(CELLS + 2 * cell.index).load(SeqCst) == cell.mapping.0
    }

    /// Records that a mapping has ended, so that ports refuse its requests even if the switch has yet to hear of that.
    pub fn end_mapping(&self, mapping: MapId) {
        if let Some(Cell { index, .. }) = self.cell(mapping) {
            // The processor blade may have given the cell to another mapping by now.
            let _ = self.word(CELLS + 2 * index).compare_exchange(mapping.0, u64::MAX, SeqCst, SeqCst);
        }
        self.kept_watermarks().remove(&mapping);
    }

    /// The watermarks of a volume's mapping.
    pub fn watermarks(&self, mapping: MapId) -> Option<Watermarks> {
        self.kept_watermarks().get(&mapping).cloned()
    }

    fn kept_watermarks(&self) -> MutexGuard<'_, BTreeMap<MapId, Watermarks>> {
        self.watermarks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the processor blade has delivered a failure notice. A task also fails when that blade's process ends.
    pub fn has_had_notice(&self) -> bool {
        self.teardown() != Time(0)
    }

    /// The word that holds `gauge`, for reading or writing.
    pub fn gauge(&self, gauge: Gauge) -> &AtomicU64 {
        self.word(GAUGES + gauge as usize)
    }

    /// The figures that the task's pager last published.
    pub fn paging(&self) -> Paging {
        Paging::from_words(std::array::from_fn(|index| self.word(PAGING + index).load(Relaxed)))
    }

    /// Publishes the pager's figures. The stores are relaxed, so a reader may see a mixture of old and new figures.
    pub fn set_paging(&self, paging: &Paging) {
        for (index, value) in (PAGING..).zip(paging.to_words()) {
            self.word(index).store(value, Relaxed);
        }
    }

    /// Why the task waits, if it does.
    pub fn waiting(&self) -> Option<String> {
        self.read_text(WAITING).filter(|text| !text.is_empty())
    }

    /// Publishes why the task is waiting. An empty text means that it no longer waits.
    pub fn set_waiting(&self, reason: &str) {
        self.write_text(WAITING, reason);
    }

    #[inline]
    fn word(&self, index: usize) -> &AtomicU64 {
        &(*self.words).as_ref()[index]
    }

    /// Writes a text field, which is a seqlock: a serial that is odd during a write, a length, and the bytes. Nobody
    /// waits for a writer, since it may be paused or hostile. A second writer gives up, and a reader gets `None`.
    fn write_text(&self, field: Range<usize>, text: &str) {
        let text = &text[..text.floor_char_boundary((field.len() - 2) * 8)];
        let serial = self.word(field.start);
        if serial.fetch_or(1, SeqCst) & 1 == 1 {
            return;
        }
        self.word(field.start + 1).store(text.len() as u64, SeqCst);
        for (index, chunk) in (field.start + 2..).zip(text.as_bytes().chunks(8)) {
            let mut bytes = [0; 8];
            bytes[..chunk.len()].copy_from_slice(chunk);
            self.word(index).store(u64::from_le_bytes(bytes), SeqCst);
        }
        serial.fetch_add(1, SeqCst);
    }

    fn read_text(&self, field: Range<usize>) -> Option<String> {
        let serial = self.word(field.start).load(SeqCst);
        let length = halves(self.word(field.start + 1).load(SeqCst)).1 as usize;
        let words = (field.start + 2..field.end).map(|index| self.word(index).load(SeqCst));
        let bytes = words.flat_map(u64::to_le_bytes).take(length).collect();
        (serial & 1 == 0 && serial == self.word(field.start).load(SeqCst)).then(|| String::from_utf8(bytes).ok())?
    }
}

impl fmt::Debug for ControlPage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ControlPage")
            .field("state", &self.state())
            .field("switch_epoch", &self.switch_epoch())
            .finish_non_exhaustive()
    }
}

/// The high and low halves of a word.
#[allow(clippy::cast_possible_truncation, reason = "that is the point")]
#[inline]
fn halves(word: u64) -> (u32, u32) {
    ((word >> 32) as u32, word as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELL: Cell = Cell { index: 3, mapping: MapId(77) };

    #[test]
    fn a_cell_keeps_only_its_own_mapping_in_the_latest_generation() {
        let control_page = ControlPage::on_heap(&[]);
        control_page.assign(CELL);
        control_page.check_delivery(CELL, Generation(1), Edge::WROTE, SwitchEpoch(0));
        control_page.check_delivery(CELL, Generation(2), Edge::READ, SwitchEpoch(0));
        control_page.check_delivery(CELL, Generation(1), Edge::WROTE, SwitchEpoch(0));
        assert_eq!(control_page.touch(CELL), (Generation(2), Edge::READ));

        let successor = Cell { mapping: MapId(76), ..CELL };
        control_page.assign(successor);
        control_page.check_delivery(CELL, Generation(2), Edge::WROTE, SwitchEpoch(0));
        assert_eq!(control_page.touch(successor).1, Edge::NONE);
    }

    #[test]
    fn a_replaced_switchs_answer_brings_no_generation_that_would_hide_touches() {
        let control_page = ControlPage::on_heap(&[]);
        control_page.assign(CELL);
        control_page.check_delivery(CELL, Generation(1), Edge::WROTE, SwitchEpoch(1));
        control_page.check_delivery(CELL, Generation(0), Edge::READ, SwitchEpoch(0));
        assert_eq!(control_page.touch(CELL), (Generation(0), Edge::READ));
    }

    #[test]
    fn the_first_failure_is_final_and_a_long_cause_is_cut_between_characters() {
        let control_page = ControlPage::on_heap(&[]);
        control_page.set_state(State::Held(9));
        assert_eq!(control_page.state(), State::Held(9));
        let cause = format!("a{}", "é".repeat(2000));
        control_page.fail(&cause);
        control_page.fail("another cause");
        control_page.set_state(State::Open);
        assert_eq!(control_page.check_delivery(CELL, Generation(0), Edge::NONE, SwitchEpoch(0)), Delivery::Shut);
        assert!(control_page.cause().len() > 700 && cause.starts_with(&control_page.cause()));
    }
}
