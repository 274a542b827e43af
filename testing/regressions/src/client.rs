//! A user of the client library. `library-client DIR` obeys lines on stdin and answers each with one line.
//!
//! ```text
//! open T [key=value...] | close T STATUS | forget T | event T MS
//! map T M NAME | unmap T M | grow T M PAGES LANES | port T P [DEADLINE_MS] | drop P
//! write P M PAGE VALUE [PAGES] | read P M PAGE [PAGES] | discard P M OFFSET BYTES
//! flush P M | filled P M | submit P M OP PAGE ARG COUNT | send P | drain P
//! ```

use fatewire_client::pipelined::{Op, Time};
use fatewire_client::{Attachment, Error, Events, Options, Port, Task};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

#[derive(Default)]
struct All {
    tasks: HashMap<String, Task>,
    events: HashMap<String, Events>,
    maps: HashMap<String, Attachment>,
    ports: HashMap<String, Port>,
}

fn obey(all: &mut All, dir: &str, words: &[&str]) -> Result<String, Error> {
    let number = |at: usize| words.get(at).map_or(1, |it| it.parse::<u64>().unwrap());
    let count = |at| usize::try_from(number(at)).unwrap();
    let All { tasks, events, maps, ports } = all;
    let (port, map) = (ports.get_mut(words[1]), words.get(2).and_then(|it| maps.get(*it)).cloned());
    let mut keep = |name: &str, it: Attachment| {
        (format!("ok {} bytes, {} extents", it.bytes, it.extents.len()), maps.insert(name.into(), it)).0
    };
    match words[0] {
        "open" => {
            let get = |key: &str| words.iter().find_map(|it| it.strip_prefix(key)).map(String::from);
            let list = |key| get(key).map_or(vec![], |it| it.split(',').map(String::from).collect());
            let size = |key| get(key).map_or(0, |it| it.parse().unwrap());
            let options = Options {
                name: Some(words[1].into()),
                tenant: get("tenant="),
                class: get("class="),
                group: get("group="),
                on: get("on="),
                maps: list("maps="),
                memory_on: list("memory_on="),
                private_bytes: size("private="),
                local_bytes: size("local="),
                ..Options::default()
            };
            let task = Task::open(dir, &options)?;
            if let Some(it) = task.private() {
                keep(&format!("{}.private", words[1]), it.clone());
            }
            for (name, it) in options.maps.iter().zip(task.maps()) {
                keep(&format!("{}.{name}", words[1]), it.clone());
            }
            if get("bare=").is_none() {
                ports.insert(words[1].into(), task.port()?);
                events.insert(words[1].into(), task.events()?);
            }
            tasks.insert(words[1].into(), task);
        }
        "close" => tasks[words[1]].close(number(2).try_into().unwrap())?,
        "forget" => drop((tasks.remove(words[1]), events.remove(words[1]), ports.remove(words[1]))),
        "event" => {
            return Ok(format!("{:?}", events.get_mut(words[1]).unwrap().next(Some(Duration::from_millis(number(2))))));
        }
        "map" => return Ok(keep(words[2], tasks[words[1]].map(words[3])?)),
        "unmap" => tasks[words[1]].unmap(&map.unwrap())?,
        "grow" => return Ok(keep(words[2], tasks[words[1]].grow_across(number(3), number(4).try_into().unwrap())?)),
        "port" => {
            let (task, mut options) = (&tasks[words[1]], tasks[words[1]].port_options());
            options.deadline = words.get(3).map(|_| Duration::from_millis(number(3))).or(options.deadline);
            ports.insert(words[2].into(), task.port_with(options)?);
        }
        "drop" => drop(ports.remove(words[1])),
        "write" => {
            port.unwrap().write(&map.unwrap(), number(3) * 4096, &number(4).to_le_bytes().repeat(512 * count(5)))?
        }
        "read" => {
            let mut data = vec![9; 4096 * count(4)];
            port.unwrap().read(&map.unwrap(), number(3) * 4096, &mut data)?;
            let mut values: Vec<_> =
                data.chunks(8).map(|it| u64::from_le_bytes(it.try_into().unwrap()).to_string()).collect();
            values.sort();
            values.dedup();
            return Ok(values.join(" "));
        }
        "discard" => port.unwrap().discard(&map.unwrap(), number(3), number(4))?,
        "flush" => port.unwrap().flush(&map.unwrap())?,
        "filled" => {
            return Ok(format!(
                "{:?}",
                port.unwrap().filled_pages(map.as_ref().unwrap(), 0..map.as_ref().unwrap().bytes / 4096)?
            ));
        }
        "submit" => {
            let (port, map, data) = (port.unwrap().pipelined(), map.unwrap(), number(5).to_le_bytes().repeat(512));
            port.attach(&map)?;
            for nth in 0..number(6) {
                let (page, pages) = (number(4) + nth, u32::try_from(number(5)).unwrap());
                let op = match words[3] {
                    "read" => Op::Read { page },
                    "write" => Op::Write { page, offset: 0, data: &data },
                    "discard" => Op::Discard { page, pages },
                    "probe" => Op::Probe { page, pages },
                    _ => Op::Flush { page },
                };
                port.submit(nth, map.mapping, op)?;
            }
        }
        "send" => port.unwrap().pipelined().flush(),
        "drain" => {
            let (port, mut counts) = (port.unwrap().pipelined(), BTreeMap::<_, u32>::new());
            while port.outstanding() > 0 {
                port.poll(Time::NEVER, |it| *counts.entry(format!("{:?}", it.result.map(drop))).or_default() += 1);
            }
            return Ok(format!("{counts:?}"));
        }
        other => panic!("{other}"),
    }
    Ok("ok".into())
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let mut all = All::default();
    for line in std::io::stdin().lines().map_while(Result::ok) {
        println!(
            "{}",
            obey(&mut all, &args[0], &Vec::from_iter(line.split(' ')))
                .unwrap_or_else(|error| format!("error {error:?}"))
        );
    }
}
