//! A library task that obeys lines of `VERB VOLUME PAGE HEX` on stdin, and closes when they end.

use fatewire_client::{Error, Options, Task};

const PAGE: u64 = 4096;

fn main() -> Result<(), Error> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [dir, name, on, class, maps @ ..] = &args[..] else {
        panic!("usage: puppet DIR NAME PROCESSOR CLASS VOLUME...");
    };
    let (name, on, class) = (Some(name.clone()), Some(on.clone()), Some(class.clone()));
    let task = Task::open(dir, &Options { name, on, class, maps: maps.to_vec(), ..Options::default() })?;
    let mut port = task.port()?;
    println!("ok");
    for line in std::io::stdin().lines().map_while(Result::ok) {
        let [verb, name, page, hex] = line.split(' ').collect::<Vec<_>>()[..] else {
            panic!("not a command: {line}");
        };
        let volume = &task.maps()[maps.iter().position(|it| it == name).expect("a mapped volume")];
        let offset = page.parse::<u64>().expect("a page") * PAGE;
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).expect("hex");
        let mut data: Vec<u8> = (0..hex.len()).step_by(2).map(byte).collect();
        let outcome = match verb {
            "read" => {
                data.resize(PAGE as usize, 0);
                port.read(volume, offset, &mut data)
            }
            "write" => port.write(volume, offset, &data),
            "trim" => port.discard(volume, offset, PAGE),
            "flush" => port.flush(volume),
            _ => task.unmap(volume),
        };
        match outcome {
            Ok(()) => println!("ok {}", data.iter().map(|it| format!("{it:02x}")).collect::<String>()),
            Err(error) => println!("error {error}"),
        }
    }
    task.close(0)
}
