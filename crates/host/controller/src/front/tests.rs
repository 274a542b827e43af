//! Tests the front with fake links and a fake backend: leases, deferred updates, and the detection of crashed peers.

use super::*;
use fatewire_wire::command::Reply;
use fatewire_wire::controller::Interest;
use fatewire_wire::view::{Active, Change, PartKind, PartRow, PartState};
use std::cell::RefCell;
use std::rc::Rc;

const RACK: RackId = RackId(3);
const SWITCH: LinkId = LinkId(100);
const BLADE: LinkId = LinkId(101);
const STANDBY: LinkId = LinkId(102);
const PROCESSOR: PartId = PartId(2);
const REQUEST: RequestId = RequestId { client: 1, serial: 1 };
const INCARNATION: Incarnation = Incarnation { part: PartId(1), epoch: Epoch(1) };

#[derive(Default)]
struct Asked {
    refusals: Vec<Option<Refusal>>,
    crashes: Vec<bool>,
}

impl Backend for Rc<RefCell<Asked>> {
    fn open(&self, _: RackId) {}
    fn propose(&self, submission: Submission) {
        self.borrow_mut().refusals.push(submission.refusal);
    }
    fn call(&self, _: LinkId, _: Identity, _: Vec<u8>) {}
    fn answered(&self, _: ReplicaId, _: &[u8]) {}
    fn lost(&self, _: ReplicaId, crashed: bool) {
        self.borrow_mut().crashes.push(crashed);
    }
}

#[derive(Default)]
struct Links {
    dialled: u64,
    said: Vec<FromController>,
    blade_heard: Vec<FromController>,
    closed: Vec<LinkId>,
}

impl Io<Mail> for Links {
    fn dial(&mut self, _: &Endpoint) -> LinkId {
        self.dialled += 1;
        LinkId(self.dialled)
    }
    fn send(&mut self, link: LinkId, head: &[u8], _: &[u8]) {
        if link == SWITCH {
            self.said.push(decode(head).unwrap());
        }
        if link == BLADE {
            self.blade_heard.push(decode(head).unwrap());
        }
    }
    fn close(&mut self, link: LinkId) {
        self.closed.push(link);
    }
    fn post(&mut self, _: Lane, _: Mail) {}
}

struct Scene {
    front: Front<Rc<RefCell<Asked>>>,
    links: Links,
    now: Time,
}

fn switch_row(state: PartState) -> PartRow {
    let (name, address) = ("switch".to_owned(), ([127, 0, 0, 1], 1).into());
    let (kind, detect) = (PartKind::Switch, Default::default());
    PartRow {
        name,
        kind,
        epoch: INCARNATION.epoch,
        boot: Boot(1),
        address,
        state,
        drained: false,
        detect,
        is_on_disk: false,
        slow_by: None,
    }
}

impl Scene {
    fn new(caller: Identity) -> Self {
        let peer = (1, switch_row(PartState::Live).endpoint(Lane::Control));
        let front = Front::new(Rc::default(), Timing::LOOPBACK, [peer]);
        let mut scene = Self { front, links: Links::default(), now: Time(0) };
        scene.event(Event::Accepted(SWITCH, caller));
        scene.say(&ToController::Attach(RACK));
        scene.say(&ToController::Subscribe(Interest::Everything));
        scene
    }

    fn active_switch() -> Self {
        let mut scene = Self::new(Identity::Part("switch".into()));
        assert!(!scene.grants(1), "it has not caught up");
        let active =
            Some(Active { switch: INCARNATION, epoch: SwitchEpoch(1), lease_changes: 0, timing: Timing::LOOPBACK });
        let view = View { active, parts: [(INCARNATION.part, switch_row(PartState::Live))].into(), ..View::default() };
        let said = scene.event(Event::Mail(Mail::Rows(RACK, Box::new(view.clone()))));
        assert_eq!(said, [FromController::Snapshot(view)]);
        scene
    }

    /// Applies a declaration that fails one task. Returns the scene, and the notice and update that the task's
    /// processor blade can get.
    fn declared(leads: bool) -> (Self, [FromController; 2]) {
        let mut scene = Self::active_switch();
        scene.add_standby();
        scene.event(Event::Accepted(BLADE, Identity::Part("processor".into())));
        for message in [ToController::Attach(RACK), ToController::Subscribe(Interest::Part(PROCESSOR))] {
            scene.event(Event::Frame(BLADE, &encode(&message)));
        }
        scene.links.blade_heard.clear();
        let notices = vec![(TaskId(5), "it died".to_owned())];
        let early_verdict =
            EarlyVerdict { notices: [(PROCESSOR, notices.clone())].into(), declared: Some((REQUEST, Version(1))) };
        let said = scene.event(Event::Mail(Mail::EarlyVerdict(RACK, early_verdict, leads)));
        assert_eq!(said, [FromController::Outcome(REQUEST, Ok(Reply::Done(Version(1))))]);
        let update = Update { version: Version(1), last_id: 0, changes: vec![Change::Part(PartId(3), None)] };
        let said = scene.event(Event::Mail(Mail::Update(RACK, update.clone())));
        assert_eq!(said, [FromController::Update(update.clone())]);
        (scene, [FromController::Notices(notices), FromController::Update(update)])
    }

    fn event(&mut self, event: Event<'_, Mail>) -> Vec<FromController> {
        self.front.handle(self.now, event, &mut self.links);
        self.front.tick(self.now, &mut self.links);
        std::mem::take(&mut self.links.said)
    }

    fn add_standby(&mut self) {
        self.event(Event::Accepted(STANDBY, Identity::Part("standby".into())));
        for message in [ToController::Attach(RACK), ToController::Subscribe(Interest::Everything)] {
            self.event(Event::Frame(STANDBY, &encode(&message)));
        }
    }

    /// Advances the clock to `now`, and posts the early verdict of a declaration in `rack`.
    fn declare_in(&mut self, rack: RackId, now: Time) {
        self.now = now;
        let early_verdict = EarlyVerdict { notices: BTreeMap::new(), declared: Some((REQUEST, Version(1))) };
        self.event(Event::Mail(Mail::EarlyVerdict(rack, early_verdict, false)));
    }

    fn hears_rows_by(&mut self, now: Time) -> bool {
        self.front.tick(now, &mut self.links);
        !self.links.blade_heard.is_empty()
    }

    fn say(&mut self, message: &ToController) -> Vec<FromController> {
        self.event(Event::Frame(SWITCH, &encode(message)))
    }

    fn grants(&mut self, switch_epoch: u64) -> bool {
        self.say(&ToController::Lease(SwitchEpoch(switch_epoch), Time(7)))
            == [FromController::Granted(SwitchEpoch(switch_epoch), Time(7))]
    }

    fn refuses_promotion(&mut self, urgent: bool) -> bool {
        let command = Command::Promote { switch: INCARNATION, replacing: SwitchEpoch(1), urgent };
        self.say(&ToController::Propose(REQUEST, command, Time::NEVER));
        self.front.backend.borrow_mut().refusals.pop().unwrap().is_some()
    }
}

#[test]
fn a_switch_epoch_gets_no_lease_once_the_update_that_ends_it_has_left() {
    let promotion = Change::Active(Active {
        switch: INCARNATION,
        epoch: SwitchEpoch(2),
        lease_changes: 0,
        timing: Timing::LOOPBACK,
    });
    for end in [promotion, Change::Part(INCARNATION.part, Some(switch_row(PartState::Dead)))] {
        let mut scene = Scene::active_switch();
        assert!(scene.grants(1) && !scene.grants(2));
        let update = Update { version: Version(1), last_id: 0, changes: vec![end] };
        assert_eq!(scene.event(Event::Mail(Mail::Update(RACK, update.clone()))), [FromController::Update(update)]);
        assert!(!scene.grants(1));
    }
}

#[test]
fn blades_hear_the_leaders_notices_at_once_and_all_else_after_a_deferral() {
    for leads in [true, false] {
        let (mut scene, arrival) = Scene::declared(leads);
        let due = scene.front.tick(scene.now, &mut scene.links);
        assert_eq!((due, &scene.links.blade_heard[..]), (scene.now + feed::DEFERRAL, &arrival[..usize::from(leads)]));
        scene.front.tick(due, &mut scene.links);
        assert_eq!(scene.links.blade_heard, arrival[usize::from(!leads)..]);
    }
}

#[test]
fn another_rack_s_declaration_puts_a_deferral_off_and_deferrals_end_one_at_a_time() {
    let ((mut scene, _), late) = (Scene::declared(false), Time(0) + feed::DEFERRAL / 2);
    // Both deferrals would end at the same time, so the rack with the lower number goes first.
    scene.declare_in(RackId(0), late);
    assert!(!scene.hears_rows_by(Time(0) + feed::DEFERRAL) && !scene.hears_rows_by(late + feed::DEFERRAL));
    assert!(scene.hears_rows_by(late + feed::DEFERRAL + DEFERRALS_APART));
}

#[test]
fn a_deferral_is_put_off_only_so_far_and_not_at_all_once_a_switch_has_gone() {
    for (switch_goes, longest) in [(false, feed::DEFERRAL_MAX), (true, feed::DEFERRAL)] {
        let (mut scene, _) = Scene::declared(false);
        while scene.now + DEFERRALS_APART < Time(0) + longest {
            scene.declare_in(RackId(7), scene.now + DEFERRALS_APART);
        }
        if switch_goes {
            scene.event(Event::Closed { link: SWITCH, closure: Closure::Broken });
        }
        assert!(!scene.hears_rows_by(scene.now) && scene.hears_rows_by(Time(0) + longest));
    }
}

#[test]
fn a_promotion_or_an_answer_ends_the_deferral_and_follows_what_waited() {
    let changes = vec![Change::Active(Active {
        switch: INCARNATION,
        epoch: SwitchEpoch(2),
        lease_changes: 0,
        timing: Timing::LOOPBACK,
    })];
    let promotion = Update { version: Version(2), last_id: 0, changes };
    let answer = FromController::Outcome(REQUEST, Ok(Reply::Done(Version(1))));
    for (mail, last) in [
        (Mail::Update(RACK, promotion.clone()), FromController::Update(promotion)),
        (Mail::Send(BLADE, encode(&answer)), answer),
    ] {
        let (mut scene, [_, update]) = Scene::declared(false);
        scene.event(Event::Mail(mail));
        assert_eq!(scene.links.blade_heard, [update, last]);
    }
}

#[test]
fn only_an_urgent_promotion_overrides_a_fresh_lease() {
    let mut scene = Scene::active_switch();
    assert!(!scene.refuses_promotion(false));
    assert!(scene.grants(1));
    assert!(scene.refuses_promotion(false) && !scene.refuses_promotion(true));
    scene.now = scene.now + Timing::LOOPBACK.switch_lease();
    assert!(!scene.refuses_promotion(false));
}

#[test]
fn a_tenant_gets_no_feed_and_a_bad_frame_closes_only_its_link() {
    assert!(Scene::new(Identity::Tenant("a".into())).links.closed.contains(&SWITCH));
    let mut scene = Scene::active_switch();
    scene.event(Event::Frame(SWITCH, &[0, 99]));
    assert_eq!(scene.links.closed, [SWITCH]);
}

#[test]
fn a_peer_has_crashed_only_when_a_new_dial_is_refused() {
    let mut scene = Scene::active_switch();
    scene.event(Event::Frame(LinkId(1), &encode(&FromController::Pong(Time(0)))));
    scene.event(Event::Closed { link: LinkId(1), closure: Closure::Broken });
    scene.event(Event::Closed { link: LinkId(2), closure: Closure::Refused });
    assert_eq!(scene.links.dialled, 2, "the next dial waits");
    assert_eq!(scene.front.backend.borrow().crashes, [false, true]);
}
