//! The decisions about a mirror group's copies that the switch has the controller record.

use crate::lineage::{Form, Pedigree};
use crate::{Incarnation, MapId, PartId, Position, Version};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A copy that may have writes of its own, such as the loser of a fork. It takes no part in its group, and is kept until it is deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Aside {
    /// The storage blade that has it.
    #[n(0)]
    pub blade: PartId,
    /// Whether it has been deleted, and the blade has yet to free it.
    #[n(1)]
    pub is_deleted: bool,
    /// The copy's position, which identifies it. The log may have gone back, and the blade may have a later copy by now.
    #[n(2)]
    pub position: Position,
    /// How it compared with the copy that went on.
    #[cbor(n(240), default)]
    pub likeness: Likeness,
    /// The same for all the copies of a volume that lost in one choice. It is set once every extent has followed that.
    #[n(241)]
    pub side: Option<Version>,
}

impl Aside {
    /// The record of what `blade` has. If it only knows of other writes, there is nothing to keep.
    pub fn new(blade: PartId, copy: &Pedigree, likeness: Likeness) -> Self {
        Self { blade, is_deleted: copy.form != Form::Whole, position: copy.position, likeness, side: None }
    }
}

/// How a copy compares with the one that was chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum Likeness {
    /// It has records that the chosen copy lacks, or knows of some.
    #[default]
    #[n(0)]
    Diverged,
    /// It is an ancestor.
    #[n(1)]
    Behind,
    /// It has the same position.
    #[n(2)]
    Equal,
}

/// How far a choice has come in one extent of a volume, unless the extent is simply to follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum ChoiceStep {
    /// The switch is to say whether the blade has a copy, and to change nothing.
    #[n(0)]
    Asked,
    /// The blade has one, and the extent waits for the others.
    #[n(1)]
    Possible,
    /// The extent is to follow the choice, and to start empty if no blade has a copy.
    #[n(2)]
    MayStartEmpty,
}

/// What one blade has of an extent whose volume has forked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Side {
    /// The blade's name.
    #[n(0)]
    pub blade: String,
    /// Its writes since the sides parted. `None` if it has no copy, and knows of one that nobody has shown.
    #[n(1)]
    pub writes: Option<u64>,
}

/// The mappings that may have seen writes which no member has: all those with an id up to `last_mapping` that are not in
/// `unaffected`. If there is one, every task that maps the volume through such an id is condemned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Exposed {
    /// The last mapping that can have used the group.
    #[n(0)]
    pub last_mapping: MapId,
    /// The mappings that are known to have seen nothing that is lost.
    #[n(1)]
    pub unaffected: Vec<MapId>,
}

/// A [term](crate::lineage::Term) that has been stamped on its members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct NewTerm {
    /// The group's members from now on. A volume's other members become former ones.
    #[n(0)]
    pub members: Vec<Incarnation>,
    /// The term, and a sequence number that they have all synced.
    #[n(1)]
    pub floor: Position,
    /// Set if the members may lack writes that were acknowledged.
    #[n(2)]
    pub exposed: Option<Exposed>,
    /// The copies that lose, if the term follows the operator's choice.
    #[n(3)]
    pub aside: Vec<Aside>,
}

/// A change to a group's row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub enum GroupChange {
    /// The group goes on in a new term. That also ends a fork or a choice, and the row is no longer inherited.
    #[n(0)]
    Term(#[n(0)] NewTerm),
    /// What earlier logs have in place of `Forked`. It stops one extent only.
    #[n(1)]
    Fork(#[n(0)] String),
    /// The blade that the operator chose has no whole copy.
    #[n(2)]
    RejectChoice,
    /// The blade no longer has the copy that was set aside on it.
    #[n(3)]
    Freed(#[n(0)] PartId),
    /// A region's copies may be stale. The region is tainted, its dependents are condemned, and the group goes on with these
    /// members. With none, the group is [missing](crate::view::GroupRow::is_missing).
    #[n(4)]
    Doubt(#[n(0)] Vec<Incarnation>),
    /// The blades have freed the volume for a deletion that the log has forgotten, so it is lost.
    #[n(5)]
    Deleted,
    /// A volume's copies have gone different ways, in this extent or another.
    #[n(240)]
    Forked(#[n(0)] Vec<Side>),
    /// The rebuild target may hold another side of the volume, and some extent cannot tell yet.
    #[n(241)]
    PostponeRebuild,
    /// A blade that is no member has a copy from an earlier release, which may have writes that the members lack.
    #[n(280)]
    SetAside(#[n(0)] Aside),
    /// The answer to [`ChoiceStep::Asked`], if it is not `RejectChoice`.
    #[n(4100)]
    ChoiceIsPossible,
}

/// How [`explain_fork`] begins.
pub const FORKED: &str = "its copies have gone different ways";

/// Why a volume with a fork does not serve. `sides` says what each blade has.
pub fn explain_fork(volume: &str, sides: &str) -> String {
    format!("{FORKED}: {sides}; go on with one by `fatewire volume choose {volume} BLADE`, which erases no other")
}
