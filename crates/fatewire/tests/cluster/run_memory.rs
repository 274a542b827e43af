//! A program under `fatewire run` cannot tell that its memory is elsewhere.

mod freed;

use crate::harness::{Cluster, FATEWIRE, output, wait_until};
use crate::tenant::{SMALL, assert_fate, await_pass, build, start_churn};

#[test]
fn every_scene_plays_as_it_would_natively() {
    let cluster = Cluster::up_with(SMALL);
    let scenes = build(&cluster, "scenes", &[]);
    let names = output(&mut cluster.program(&scenes)).ok();
    assert!(names.lines().count() > 10);
    for name in names.lines() {
        let ended = cluster.run(&["run", "--local", "4MiB", "--", &scenes, name]);
        assert!(ended.status.success() && ended.stdout == "right\n", "{ended:?}\nthe scene that failed: {name}");
    }
    let unpaged = output(cluster.program(&scenes).arg("every_kind_of_anonymous_memory_is_capped"));
    assert!(unpaged.stderr.contains("KiB are local"), "the check of the cap cannot fail: {unpaged:?}");
}

#[test]
fn relocated_tables_are_paged_and_keep_their_contents() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "relocated", &["-fPIE", "-pie"]);
    // Under the smaller cap the process is paged before its loader runs, and under the larger one only afterwards.
    for cap in ["12MiB", "56MiB"] {
        assert_eq!(cluster.run(&["run", "--local", cap, "--", "env", "PAGED=1", &program]).ok(), "right\n");
    }
    assert_eq!(output(&mut cluster.program(&program)).ok(), "right\n", "the program is wrong");
}

#[test]
fn a_page_of_a_table_that_would_go_back_to_its_file_ends_the_task_and_is_not_read_as_zeros() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "relocated", &["-fPIE", "-pie"]);
    for scene in output(cluster.program(&program).arg("list")).ok().lines() {
        assert_eq!(output(cluster.program(&program).arg(scene)).ok(), "right\n", "{scene} is wrong");
        let ended = cluster.run(&["run", "--local", "12MiB", "--", "env", "PAGED=1", &program, scene]);
        assert_fate(&ended, "relocated table");
    }
}

#[test]
fn a_thread_that_discards_without_a_pause_does_not_starve_a_pager_on_its_core() {
    let cluster = Cluster::up_with(SMALL);
    let (scenes, core) = (build(&cluster, "scenes", &[]), fatewire_config::allowed_cores()[0].to_string());
    for name in
        ["faults_are_answered_while_other_threads_discard", "a_signal_restarts_a_fork_while_another_thread_discards"]
    {
        let run = ["-c", &core, FATEWIRE, "run", "--local", "4MiB", "--", &scenes, name];
        assert_eq!(output(cluster.program("taskset").args(run)).ok(), "right\n");
    }
}

#[test]
fn random_memory_calls_agree_with_a_model() {
    let cluster = Cluster::up_with(SMALL);
    let model = build(&cluster, "model", &["-static"]);
    // Direct I/O needs a real file system, which the temporary folder may not be.
    let file = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file = file.path().to_str().unwrap();
    assert_eq!(output(cluster.program(&model).args(["1", "4", "400", file])).ok(), "right\n", "the model is wrong");
    // A cap of 32 MiB allows more servers and reclaimers.
    for (seed, threads, local) in [("1", "1", "1MiB"), ("2", "4", "4MiB"), ("3", "8", "8MiB"), ("4", "16", "32MiB")] {
        assert_eq!(cluster.ok(&["run", "--local", local, "--", &model, seed, threads, "400", file]), "right\n");
    }
}

#[test]
fn random_calls_on_large_ranges_agree_with_a_model() {
    let cluster = Cluster::up_with(SMALL);
    let model = build(&cluster, "large_ranges", &[]);
    assert_eq!(output(cluster.program(&model).args(["1", "2", "100"])).ok(), "right\n", "the model is wrong");
    for (local, seed) in [("24MiB", "1"), ("16MiB..96MiB", "2")] {
        assert_eq!(cluster.ok(&["run", "--local", local, "--", &model, seed, "2", "100"]), "right\n");
    }
}

#[test]
fn redis_keeps_its_data_and_saves_it_from_a_fork() {
    let cluster = Cluster::up_with(SMALL);
    let cli =
        |socket: &str, args: &str| output(cluster.program("redis-cli").args(["-s", socket]).args(args.split(' ')));
    let server = "redis-server --port 0 --enable-debug-command yes --unixsocket";
    let run = cluster.spawn(&format!("run --local 8MiB -- {server} paged").split(' ').collect::<Vec<_>>());
    wait_until("redis to listen", || cli("paged", "ping").stdout == "PONG\n");
    cli("paged", "debug populate 30000 key 1000").ok();
    let digest = cli("paged", "debug digest").ok();
    cli("paged", "bgsave").ok();
    cli("paged", "debug populate 5000 later 1000").ok();
    wait_until("the save", || cli("paged", "info persistence").ok().contains("rdb_bgsave_in_progress:0"));
    cli("paged", "shutdown nosave");
    run.finish().ok();

    let mut native = cluster.program("sh");
    let _native = crate::harness::Background::spawn(native.args(["-c", &format!("exec {server} native")]));
    wait_until("redis to load the dump", || cli("native", "dbsize").stdout == "30000\n");
    assert_eq!(cli("native", "debug digest").ok(), digest);
    cli("native", "flushall").ok();
    cli("native", "debug populate 30000 key 1000").ok();
    assert_eq!(cli("native", "debug digest").ok(), digest);
}

#[test]
fn a_parallel_build_makes_the_same_objects() {
    let cluster = Cluster::up_with(SMALL);
    std::fs::write(cluster.scratch("unit.cc"), "#include <map>\nint f(std::map<int, int> m) { return m[N]; }").unwrap();
    let rules = "all: 1.o 2.o 3.o\n\tcksum $^\n1.o 2.o 3.o: %.o:\n\tg++ -O2 -DN=$* -frandom-seed=1 -c unit.cc -o $@\n";
    std::fs::write(cluster.scratch("Makefile"), rules).unwrap();
    let native = output(cluster.program("make").arg("-sBj3")).ok();
    assert_eq!(cluster.ok(&["run", "--local", "24MiB", "--", "make", "-sBj3"]), native);
}

#[test]
fn a_quota_need_not_cover_the_pages_that_are_local_again() {
    let cluster = Cluster::up_with(SMALL);
    let program = build(&cluster, "fault_time", &[]);
    cluster.ok(&["tenant", "set", "small", "--memory", "52MiB"]);
    cluster.ok(&["run", "--tenant", "small", "--local", "32MiB", "--", &program, "64", "40000"]);
}

#[test]
fn a_tenant_over_its_quota_is_ended_and_its_neighbour_carries_on() {
    let cluster = Cluster::up_with(SMALL);
    let churn = build(&cluster, "churn", &[]);
    let mut neighbour = start_churn(&cluster, &churn, "neighbour", &[]);
    cluster.ok(&["tenant", "set", "small", "--memory", "40MiB"]);
    let run = |mib| cluster.run(&["run", "--tenant", "small", "--local", "2MiB", "--", &churn, mib, "0"]);
    assert_eq!(run("38").ok(), "right\n", "it may use all of its quota");
    assert_fate(&run("48"), "quota");
    await_pass(&mut neighbour);
}
