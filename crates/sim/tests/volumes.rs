//! Hard cases for volumes, each as a timeline.

use fatewire_check::oracle::Class;
use fatewire_sim::{Fault, MILLISECOND, Rig, SECOND, Shape, TaskWish, Verb};
use fatewire_wire::view::PartKind;

/// Two copies number different writes alike, and the one that was left behind has the greater number.
#[test]
fn a_longer_abandoned_history_never_hides_an_acknowledged_write() {
    for seed in 0..10 {
        let mut rig = Rig::new(Shape { storage: 2, ..Shape::default() }, seed);
        let volume = rig.create(Class::MIRRORED, vec![0, 1, 2], |wish| wish.durable = true).unwrap();
        let (processor, switch) = (rig.parts(PartKind::Processor)[0], rig.active_switch());
        let [shorter, longer] = rig.parts(PartKind::Storage)[..] else { unreachable!() };
        let [first, second] = [(); 2].map(|()| rig.start_task(TaskWish::on(processor, &[volume])));
        let perform = |rig: &mut Rig, task, verb, page| {
            rig.request(task, verb, volume, page);
            rig.require("an answer", |rig| rig.task_idle(task));
        };
        perform(&mut rig, first, Verb::Write, 0);

        // Two writes reach one disk alone. Their task, the switch and that blade all die.
        let cut = Fault::Cut(vec![switch], vec![shorter]);
        rig.inject(&cut);
        for (verb, page) in [(Verb::Write, 0), (Verb::Write, 1), (Verb::Flush, 0)] {
            rig.request(first, verb, volume, page);
            rig.run_for(10 * MILLISECOND);
        }
        rig.crash_task(first);
        let deaths = [Fault::PowerLoss(vec![switch]), Fault::Crash(longer), Fault::Crash(shorter)];
        deaths[..2].iter().for_each(|death| rig.inject(death));

        // The other copy acknowledges one write under the next switch, and dies before any flush.
        perform(&mut rig, second, Verb::Write, 2);
        rig.inject(&deaths[2]);
        rig.run_for(SECOND);
        deaths.iter().rev().chain([&cut]).for_each(|fault| rig.lift(fault));

        // The write is still there, or else its task has failed.
        perform(&mut rig, second, Verb::Read, 2);
        assert_eq!(rig.finish().tally.first_complaint(), None, "seed {seed}");
    }
}
