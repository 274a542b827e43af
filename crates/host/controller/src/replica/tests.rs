//! Tests a single replica under a tenant that sends far more than its share of requests.

use super::*;
use fatewire_config::Folder;
use fatewire_net::Authority;
use fatewire_wire::SwitchEpoch;
use fatewire_wire::command::{NewRegion, NewTask, Reply};
use fatewire_wire::view::PartKind;
use futures_util::future::join;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tempfile::TempDir;

const RACK: RackId = RackId(0);

struct Lone {
    replica: Arc<Replica>,
    serial: AtomicU64,
    _dir: TempDir,
}

fn part(name: &str, kind: PartKind) -> Part {
    let (name, host, bind) = (name.to_owned(), "here".to_owned(), ([127, 0, 0, 1], 0).into());
    Part {
        name,
        kind,
        rack: RACK,
        host,
        bind,
        advertise: bind.ip(),
        http: None,
        capacity: 0,
        is_on_disk: false,
        data_dir: None,
    }
}

fn tenant(name: &str) -> Identity {
    Identity::Tenant(name.to_owned())
}

/// A command that a tenant may send. It reaches the log, although the rack has no such region.
fn untaint(tenant: &str) -> Command {
    let mut name = NewRegion::new("r", 0).name;
    name.tenant = tenant.to_owned();
    Command::Untaint(name)
}

impl Lone {
    async fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let mut config = Config::new(Folder::at(dir.path()).unwrap(), "here");
        let me = Part { data_dir: Some(dir.path().to_owned()), ..part("c0", PartKind::Controller) };
        config.parts = vec![me.clone(), part("p0", PartKind::Processor)];
        let front = |mail| {
            if let Mail::Admit(claim, reply) = mail {
                drop(reply.send(Ok(claim.acts_as())));
            }
        };
        let replica = Replica::start(&config, &me, &Authority::generate().part("c0"), Arc::new(front)).unwrap();
        while replica.running(RACK).unwrap().read(|rack| rack.view().parts.len()).await != Ok(1) {
            sleep(Duration::from_millis(10)).await;
        }
        Self { replica, serial: AtomicU64::new(0), _dir: dir }
    }

    async fn propose(&self, sender: Identity, command: Command) -> Outcome {
        let id = RequestId { client: 1, serial: self.serial.fetch_add(1, Relaxed) };
        self.replica.running(RACK).unwrap().propose(sender, id, command, Time::NEVER, None, None).await.unwrap()
    }

    async fn read(&self, caller: Identity) -> Result<Answer, String> {
        let call = calls::frame(0, &Call::Read { rack: RACK, query: Query::Rules, fresh: true });
        let frame = self.replica.answer(LinkId(0), caller, &call).await.unwrap();
        calls::answer(calls::split(&frame).unwrap().1)
    }

    /// The number of log entries that have been applied.
    async fn entries(&self) -> u64 {
        let group = self.replica.running(RACK).unwrap();
        group.confirm().await.unwrap();
        group.report().applied
    }

    /// Queues 20,000 `flood` commands and then `probe`, and returns how many of the flood were committed before the
    /// probe.
    async fn overtaken_by(&self, flood: (Identity, Command), probe: (Identity, Command)) -> u64 {
        let committed = AtomicU64::new(0);
        let one = async || {
            let outcome = self.propose(flood.0.clone(), flood.1.clone()).await;
            committed.fetch_add(u64::from(!matches!(outcome, Err(Refusal::Busy(_)))), Relaxed);
        };
        let mut flood = Box::pin(tokio::task::unconstrained(join_all((0..20_000).map(|_| one()))));
        while self.serial.load(Relaxed) < 20_000 {
            assert!(futures_util::FutureExt::now_or_never(&mut flood).is_none());
        }
        let probe = async {
            let outcome = self.propose(probe.0, probe.1).await;
            assert!(!matches!(outcome, Err(Refusal::Busy(_))), "{outcome:?}");
            committed.load(Relaxed)
        };
        join(probe, flood).await.0
    }
}

#[tokio::test]
async fn a_forbidden_command_never_reaches_the_log() {
    let lone = Lone::start().await;
    let before = lone.entries().await;
    let flushed = Command::Flushed { switch: SwitchEpoch(1), volumes: Vec::new() };
    for command in [Command::Drain("p0".into()), Command::Tick, flushed, untaint("other")] {
        assert!(lone.propose(tenant("greedy"), command).await.is_err());
    }
    assert_eq!(lone.entries().await, before);
}

#[tokio::test]
async fn an_expired_command_never_reaches_the_log() {
    let lone = Lone::start().await;
    let (before, id) = (lone.entries().await, RequestId { client: 2, serial: 0 });
    let call = calls::frame(0, &Call::Propose(RACK, id, untaint("any"), fatewire_net::now()));
    let frame = lone.replica.answer(LinkId(0), Identity::Operator, &call).await.unwrap();
    assert!(calls::answer::<Outcome>(calls::split(&frame).unwrap().1).unwrap_err().contains("too late"));
    assert_eq!(lone.entries().await, before);
}

#[tokio::test]
async fn a_tenants_flood_of_commands_holds_up_neither_a_part_nor_another_tenant() {
    for probe in [(Identity::Part("s0".into()), Command::Tick), (tenant("modest"), untaint("modest"))] {
        let ahead = Lone::start().await.overtaken_by((tenant("greedy"), untaint("greedy")), probe).await;
        assert!(ahead < 300, "{ahead}");
    }
}

#[tokio::test]
async fn a_flood_that_a_processor_relays_counts_against_the_tasks_tenant() {
    let (lone, processor) = (Lone::start().await, Identity::Part("p0".into()));
    let blade = part("p0", PartKind::Processor);
    let joined = lone.propose(processor.clone(), Command::Join(lone.replica.config.join(&blade, blade.bind))).await;
    let Ok(Reply::Joined(incarnation)) = joined else { panic!("{joined:?}") };
    let map = async |tenant: &str| {
        let task = NewTask {
            name: None,
            tenant: tenant.to_owned(),
            class: None,
            group: None,
            kind: Default::default(),
            private_pages: 0,
            memory_on: Vec::new(),
            ..NewTask::default()
        };
        let admitted = lone.propose(processor.clone(), Command::AddTask { processor: incarnation, task }).await;
        let Ok(Reply::Admitted(admission)) = admitted else { panic!("{admitted:?}") };
        (processor.clone(), Command::Map { task: admission.task, name: "r".into() })
    };
    let ahead = lone.overtaken_by(map("greedy").await, map("modest").await).await;
    assert!(ahead < 300, "{ahead}");
}

#[tokio::test]
async fn a_tenants_flood_of_queries_shuts_out_neither_the_operator_nor_another_tenant() {
    let lone = Lone::start().await;
    let callers = std::iter::repeat_n(tenant("greedy"), 1000).chain([tenant("modest"), Identity::Operator]);
    let answers = tokio::task::unconstrained(join_all(callers.map(|caller| lone.read(caller)))).await;
    assert!(answers[1000..].iter().all(Result::is_ok), "{:?}", answers[1000..].iter().find(|it| it.is_err()));
    assert!(answers.iter().any(|answer| answer.as_ref().is_err_and(|why| why.contains("tenant greedy"))));
}
