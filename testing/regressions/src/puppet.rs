//! A library task that obeys lines on stdin, and answers each with a line.
//!
//! ```text
//! library-puppet DIR NAME PROCESSOR CLASS GROUP REGION...
//! r REGION PAGE | w REGION PAGE VALUE | p REGION PAGE VALUE (part of a page) | d REGION PAGE | f REGION | m REGION | u REGION | x STATUS
//! s FILE MIB (fills an unlinked spill file) | o FIFO (sends "half" there); both keep the file open.
//! l REGION PAGE OTHER (writes rising numbers to both pages until an error or the file `over`;
//!     answers with the last acknowledged and its times)
//! ```

use fatewire_client::{Options, Task};
use std::io::Write;

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [dir, name, on, class, group, names @ ..] = &args[..] else { panic!("usage") };
    let some = |it: &String| Some(it.clone()).filter(|it| it != "-");
    let options = Options {
        name: some(name),
        on: some(on),
        class: some(class),
        group: some(group),
        maps: names.to_vec(),
        ..Options::default()
    };
    let task = match Task::open(dir, &options) {
        Ok(task) => task,
        Err(error) => return println!("error {error:?}"),
    };
    let mut maps: std::collections::HashMap<_, _> = names.iter().cloned().zip(task.maps().iter().cloned()).collect();
    let mut port = task.port().unwrap();
    println!("ready");
    for line in std::io::stdin().lines().map_while(Result::ok) {
        let words: Vec<_> = line.split(' ').collect();
        let number = |at: usize| words.get(at).and_then(|it| it.parse::<u64>().ok()).unwrap_or(0);
        let (offset, mut data) = (number(2) * 4096, number(3).to_le_bytes().repeat(512));
        if words[0] == "l" {
            let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos();
            let (mut last, mut began, mut end) = ((0, 0, 0), 0, Ok(()));
            for count in 2_u64.. {
                began = now();
                end = port.write(
                    &maps[words[1]],
                    number(2 + usize::from(count % 2 == 1)) * 4096,
                    &(count / 2).to_le_bytes().repeat(512),
                );
                if end.is_ok() {
                    last = (count, began, now());
                }
                if end.is_err() || std::fs::exists("over").unwrap() {
                    break;
                }
                std::thread::sleep(std::time::Duration::from_micros(1500));
            }
            println!("{} {} {} {began} {} {end:?}", last.0, last.1, last.2, now());
            continue;
        }
        let outcome = match words[0] {
            "r" => port.read(&maps[words[1]], offset, &mut data),
            "w" => port.write(&maps[words[1]], offset, &data),
            "p" => port.write(&maps[words[1]], offset, &data[..8]),
            "d" => port.discard(&maps[words[1]], offset, 4096),
            "f" => port.flush(&maps[words[1]]),
            "m" => task.map(words[1]).map(|it| drop(maps.insert(words[1].into(), it))),
            "u" => task.unmap(&maps[words[1]]),
            "s" | "o" => {
                let file = Box::leak(Box::new(std::fs::File::create(words[1]).unwrap()));
                file.write_all(b"half").unwrap();
                (0..number(2) * 256).for_each(|_| file.write_all(&data).unwrap());
                if words[0] == "s" {
                    std::fs::remove_file(words[1]).unwrap();
                }
                Ok(())
            }
            _ => task.close(number(1).try_into().unwrap()),
        };
        match outcome {
            Ok(()) => println!("{}", u64::from_le_bytes(data[..8].try_into().unwrap())),
            Err(error) => println!("error {error:?}"),
        }
    }
}
