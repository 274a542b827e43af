//! Tests that a log of the previous release produces the same rows in this release.
//!
//! The fixture holds random command sequences like those of `walk.rs`, which that release ran on racks of one host and
//! of several. If this test fails, a command has changed its behaviour without checking which rules are in force. See
//! `src/migrate.rs`.

use fatewire_control_state::Rack;
use fatewire_wire::command::Command;
use fatewire_wire::controller::RequestId;
use fatewire_wire::view::View;
use fatewire_wire::{Identity, decode, stored};

/// The first half of a log, a snapshot, the second half, and the rows at the end.
type Walk = (Vec<Command>, Rack, Vec<Command>, View);

fn replay(mut rack: Rack, client: u64, commands: &[Command]) -> Rack {
    for (serial, command) in (0..).zip(commands) {
        drop(rack.apply(0, RequestId { client, serial }, &Identity::Operator, command.clone()));
    }
    rack
}

/// The rack's rows, with the fields that the previous release did not have set to their defaults.
fn old_rows(rack: &Rack) -> View {
    let mut view = rack.view().clone();
    for row in view.groups.values_mut() {
        row.tenant = Default::default();
    }
    view
}

#[test]
fn an_old_log_replays_to_the_same_rows_from_its_start_and_from_a_snapshot() {
    let walks: Vec<Walk> = stored::read_old(|| decode(include_bytes!("walks-0.1.0.postcard"))).unwrap();
    for (number, (first, snapshot, second, rows)) in walks.into_iter().enumerate() {
        let halfway = replay(Rack::before_log(snapshot.settings()), 2, &first);
        assert!(halfway.view() == snapshot.view(), "walk {number}");
        let [from_start, from_snapshot] = [halfway, snapshot].map(|start| replay(start, 3, &second));
        assert!(from_start.view() == from_snapshot.view() && old_rows(&from_start) == rows, "walk {number}");
        let under_new_rules = replay(replay(Rack::new(from_start.settings()), 2, &first), 3, &second);
        assert!(number > 0 || old_rows(&under_new_rules) != rows, "the walk is too tame to tell the rules apart");
    }
}
