//! Generates a run in which only one host's link is bad. It may cost that host's parts, but no part of another host, and no
//! region that has a copy on one.

use crate::client::Verb;
use crate::{Fault, Layout, MILLISECOND, PartIndex, Report, Rig, SECOND, Shape, TaskSpec, log_uniform};
use fatewire_check::Promise;
use fatewire_check::oracle::Class;
use fatewire_check::record::Nanos;
use fatewire_wire::Timing;
use fatewire_wire::view::{PartKind, RegionState};
use rand::prelude::*;
use std::time::Duration;

/// Runs one seed: a rack with a trickle of requests, and a few faults in turn between one host and all others.
pub fn bad_links(seed: u64) -> Report {
    let mut random = SmallRng::seed_from_u64(seed);
    let shape = Shape {
        processors: 3,
        memory: random.random_range(3..=4),
        storage: *[0, 2].choose(&mut random).expect("not empty"),
        layout: *[Layout::Mixed(3), Layout::Dedicated(2), Layout::Dedicated(3)].choose(&mut random).expect("not empty"),
        timing: Timing { round_trip: Duration::from_millis(2) },
        ..Shape::default()
    };
    tracing::info!("{shape:?}");
    let mut rig = Rig::new(shape, random.random());
    rig.world.replace_stuck_links();
    let durables = [false, false, shape.storage > 0];
    let regions = durables.map(|durable| rig.create(Class::MIRRORED, vec![0, 1], |it| it.durable = durable));
    let regions = regions.map(|region| region.expect("the rack has room"));
    for processor in rig.parts(PartKind::Processor) {
        let (program, trickle) = (random.random(), Some(log_uniform(&mut random, 50 * MILLISECOND, SECOND)));
        let task = rig.start_task(TaskSpec { program, trickle, ..TaskSpec::on(processor, &regions) });
        regions.into_iter().for_each(|region| rig.request(task, Verb::Write, region, 0));
    }
    rig.run_for(random.random_range(SECOND..2 * SECOND));

    let member = if random.random() { rig.active_switch() } else { random.random_range(0..rig.parts.len()) };
    let (host, before) = (rig.host_of(member), rig.view().clone());
    let others: Vec<_> = (0..rig.parts.len()).filter(|part| !host.contains(part)).collect();
    for _ in 0..random.random_range(1..4) {
        disturb(&mut rig, &mut random, &host, &others);
        rig.run_for(log_uniform(&mut random, 20 * MILLISECOND, 3 * SECOND));
    }
    rig.run_for(2 * SECOND);

    for part in others.into_iter().map(|part| &rig.parts[part]) {
        if let Some((id, _)) = before.part_named(&part.name).filter(|_| part.kind != PartKind::Switch) {
            let lives = rig.view().incarnation(id) == before.incarnation(id);
            let complaint = || format!("{} was declared dead for the link of another host", part.name);
            rig.history.borrow_mut().record.expect(Promise::Resumes, lives, complaint);
        }
    }
    for (id, row) in rig.view().regions.iter().filter(|(id, _)| before.regions.contains_key(id)) {
        let complaint = || format!("mirrored region {id} was lost for the link of one host");
        let is_kept = !matches!(row.state, RegionState::Lost(_));
        rig.history.borrow_mut().record.expect(Promise::WritesSurvive, is_kept, complaint);
    }
    (0..rig.world.replaced_links).for_each(|_| rig.cover("stuck links replaced"));
    rig.finish()
}

fn disturb(rig: &mut Rig, random: &mut SmallRng, host: &[PartIndex], others: &[PartIndex]) {
    let ends = || (host.to_vec(), others.to_vec());
    let (from, to) = if random.random() { ends() } else { (ends().1, ends().0) };
    let hold = |rig: &mut Rig, fault: &Fault, span: Nanos| {
        rig.inject(fault);
        rig.run_for(span);
        rig.lift(fault);
    };
    let lasts = log_uniform(random, 100 * MILLISECOND, 12 * SECOND);
    let (name, fault) = match random.random_range(0..8) {
        0..3 => {
            let fault = if random.random() { Fault::Split(from, to) } else { Fault::Cut(from, to) };
            let (end, is_regular) = (rig.now() + lasts, random.random());
            let mut draw = || [1500, 1000].map(|most| log_uniform(random, 30 * MILLISECOND, most * MILLISECOND));
            let first = draw();
            while rig.now() < end {
                let [down, up] = if is_regular { first } else { draw() };
                hold(rig, &fault, down);
                rig.run_for(up);
            }
            return rig.cover("links that flap");
        }
        3 => ("links that pass one way", Fault::Cut(from, to)),
        4 => ("links that lose packets", Fault::Lossy(from, to, random.random_range(1..=30))),
        5 => ("links that drop large packets", Fault::SmallMtu(from, to)),
        6 => ("links that drop new connections", Fault::DropDials(from, to)),
        _ => ("links that drop some connections", Fault::SwallowSome(from, to)),
    };
    rig.cover(name);
    hold(rig, &fault, lasts);
}
