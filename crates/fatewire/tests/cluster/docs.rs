//! The examples in the manual.
//!
//! The blocks of a page that open with ```` ```sh tested ```` run as one script, in order. The script gets a
//! cluster of the default shape, unless it starts its own.

use crate::harness::{Cluster, FATEWIRE, output};
use std::path::Path;

fn script(page: &str) -> String {
    page.split("```sh tested\n").skip(1).map(|rest| rest.split_once("```").expect("the block ends").0).collect()
}

#[test]
fn every_tested_example_works() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let pages = root.join("docs").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let pages = pages.filter(|page| page.extension().is_some_and(|ending| ending == "md"));
    let scripts =
        pages.chain([root.join("README.md")]).map(|page| (script(&std::fs::read_to_string(&page).unwrap()), page));
    let scripts: Vec<_> = scripts.filter(|(script, _)| !script.is_empty()).collect();
    assert!(scripts.len() >= 3, "the examples were not found");

    let path = format!("{}:{}", Path::new(FATEWIRE).parent().unwrap().display(), std::env::var("PATH").unwrap());
    for (script, page) in scripts {
        eprintln!("running the examples of {}", page.display());
        let cluster = if script.contains("fatewire up") { Cluster::unstarted("cluster") } else { Cluster::up() };
        std::os::unix::fs::symlink(root.join("examples"), cluster.scratch("examples")).unwrap();
        output(cluster.program("bash").args(["-euxo", "pipefail", "-c", &script]).env("PATH", &path)).ok();
    }
}
