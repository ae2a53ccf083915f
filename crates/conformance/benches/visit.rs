//! What the steps of the night's agents cost the machine alone, on one core:
//! `cargo bench --bench visit`, or for one case `cargo bench --bench visit -- records 4096`.
//! The case `money` is a blob whose visits each value an aisle, with no computing.
//!
//! Many agents take turns, so that each finds its image out of the caches, as at a real node.

use std::error::Error;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use waypoint_compiler::{Sources, build};
use waypoint_conformance::repository_path;
use waypoint_machine::{Answer, Budget, Machine, Program, Request, Rows, Stop, TableOperation};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SIZES: [usize; 3] = [4 << 10, 128 << 10, 4 << 20];
const CARGO_BYTES_IN_ALL: usize = 64 << 20;
const STOPS: usize = 35;
const AISLE_COUNT: u8 = 100;

/// As in the night, they have 50 to 500 rows, and 195 on average.
static AISLES: LazyLock<Vec<Arc<Rows>>> = LazyLock::new(|| {
    let mut random = fastrand::Rng::with_seed(1);
    let rows = |aisle| 50.0 * 10f64.powf((f64::from(aisle) + 0.5) / f64::from(AISLE_COUNT));
    (0..AISLE_COUNT).map(|number| aisle(rows(number) as u32, &mut random)).collect()
});

fn aisle(count: u32, random: &mut fastrand::Rng) -> Arc<Rows> {
    let mut rows = Rows::default();
    for row in 0..count {
        let (qty, cents) = (random.u16(..1000), random.u32(1..100_000));
        let numbers = format!(r#""qty":{qty},"rev":0,"price":{}.{:02}"#, cents / 100, cents % 100);
        let date =
            format!("202{}-{:02}-{:02}", random.u8(5..7), random.u8(1..=12), random.u8(1..=28));
        let lot = String::from_iter((0..48).map(|_| random.alphanumeric()));
        rows.push(
            &format!("night-0000017/{row:03}"),
            &format!(r#"{{{numbers},"date":"{date}","lot":"{lot}"}}"#),
        );
    }
    Arc::new(rows)
}

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(Default)]
struct Figures {
    first: Duration,
    last: Duration,
    /// Of all the steps between those.
    visits: Vec<Duration>,
    image_bytes: usize,
}

fn main() -> Result<()> {
    let wanted: Vec<String> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    let agents_max = waypoint_conformance::setting("WAYPOINT_BENCH_AGENTS", u64::MAX) as usize;
    println!("| cargo | first step, µs | visit: mean | median | p99.9 | last step | image bytes |");
    println!("|---|--:|--:|--:|--:|--:|--:|");
    for size in SIZES {
        for shape in ["blob", "records", "money"] {
            if wanted.iter().all(|word| word == shape || *word == size.to_string()) {
                let name = if shape == "money" { "revalue" } else { "reconcile" };
                let agent = Sources::at(repository_path(&format!("examples/{name}.py")));
                let program = Arc::new(Program::link(&build(&agent, Budget::default())?.modules)?);
                let agents = (CARGO_BYTES_IN_ALL / size).min(agents_max);
                let row = measure(&program, shape, size, agents)?.row(agents);
                println!("| {shape} {size} | {row} |");
            }
        }
    }
    Ok(())
}

fn measure(program: &Arc<Program>, shape: &str, size: usize, agents: usize) -> Result<Figures> {
    LazyLock::force(&AISLES);
    let mut figures = Figures::default();
    let mut images = Vec::new();
    for seed in 0..agents {
        let arguments = match shape {
            "money" => format!(r#"[{}, "blob", {size}, "{seed}", "money"]"#, route(seed, ",7,0")),
            _ => format!(r#"[{}, "{shape}", {size}, {seed}]"#, route(seed, "")),
        };
        let start = Instant::now();
        let machine = Machine::launch(program.clone(), &arguments, &[0; 8], Budget::default());
        images.extend(step(machine.map_err(|failure| format!("{failure:?}"))?)?);
        figures.first += start.elapsed();
    }
    while !images.is_empty() {
        for image in std::mem::take(&mut images) {
            figures.image_bytes += image.len();
            let start = Instant::now();
            let mut machine = Machine::restore(program.clone(), image, Budget::default())?;
            machine.resume(Answer::Arrived);
            let next = step(machine)?;
            match next {
                Some(_) => figures.visits.push(start.elapsed()),
                None => figures.last += start.elapsed(),
            }
            images.extend(next);
        }
    }
    Ok(figures)
}

fn route(seed: usize, more: &str) -> String {
    let mut random = fastrand::Rng::with_seed(seed as u64);
    let mut stop = || {
        let (depot, sku) = (random.u32(..600), random.u32(..1000));
        format!("[\"depot-{depot:03}\",\"sku-{sku:03}\",{}{more}]", random.i32(-9..=9))
    };
    format!("[{}]", (0..STOPS).map(|_| stop()).collect::<Vec<_>>().join(","))
}

/// The image with which the agent leaves, unless it has ended.
fn step(mut machine: Machine) -> Result<Option<Bytes>> {
    loop {
        let answer = match machine.run() {
            Stop::Request(Request::Go { .. }) => return Ok(Some(machine.save()?)),
            Stop::Ended(_) => return Ok(None),
            Stop::Request(Request::Here) => Answer::Text("depot-123".to_owned()),
            Stop::Request(Request::Now) => Answer::Number(1.8e9),
            Stop::Request(Request::Table { operation: TableOperation::Get { .. }, .. }) => {
                Answer::Json(r#"{"qty":1234,"rev":56}"#.to_owned())
            }
            Stop::Request(Request::Table {
                operation: TableOperation::Scan { prefix, .. },
                ..
            }) => {
                let number: usize = prefix.trim_start_matches("sku-").parse()?;
                Answer::Rows(AISLES[number % AISLES.len()].clone())
            }
            Stop::Request(Request::Table { .. }) => Answer::Done,
            other => return Err(format!("the agent stopped with {other:?}").into()),
        };
        machine.resume(answer);
    }
}

impl Figures {
    fn row(mut self, agents: usize) -> String {
        self.visits.sort_unstable();
        let count = self.visits.len();
        let times = [
            self.first / agents as u32,
            self.visits.iter().sum::<Duration>() / count as u32,
            self.visits[count / 2],
            self.visits[count * 999 / 1000],
            self.last / agents as u32,
        ];
        let times = times.map(|time| format!("{:.1}", time.as_secs_f64() * 1e6)).join(" | ");
        format!("{times} | {}", self.image_bytes / (agents * STOPS))
    }
}
