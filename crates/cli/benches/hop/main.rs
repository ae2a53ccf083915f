//! What a hop costs, beside CPython's `pickle` on the same state: `cargo bench --bench hop`.
//!
//! A hop is a restore, a visit, a save and the freeing. The visit is timed too, because that is when
//! objects are decoded. Times are means over enough hops to include the occasional exact save.

use std::error::Error;
use std::hint::black_box;
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use waypoint_compiler::{Sources, build};
use waypoint_machine::{Answer, Budget, Machine, Program, Request, Stop};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/benches/hop");
const VISITS: [&str; 3] = ["touch_nothing", "touch_a_few", "read_everything"];
/// Records, our rounds, and pickle's.
const SIZES: [(usize, u32, u32); 2] = [(125, 20_000, 2000), (115_000, 100, 10)];

type Result<T> = std::result::Result<T, Box<dyn Error>>;

struct Figures {
    bytes: usize,
    first_save_seconds: f64,
    hop_seconds: f64,
    /// The same visit, with no restore and no save.
    visit_seconds: f64,
}

fn main() -> Result<()> {
    let built = build(&Sources::at(format!("{DIRECTORY}/agent.py")), Budget::default())?;
    let program = Arc::new(Program::link(&built.modules)?);
    println!("| records | case | ours, µs | pickle, µs | ratio | our bytes | pickle's |");
    println!("|--:|---|--:|--:|--:|--:|--:|");
    for (records, our_rounds, their_rounds) in SIZES {
        for visit in VISITS {
            let ours = with_images(&program, records, visit, our_rounds)?;
            let theirs = with_pickle(records, visit, their_rounds)?;
            let row = |case: &str, seconds: fn(&Figures) -> f64| {
                let (our_us, their_us) = (seconds(&ours) * 1e6, seconds(&theirs) * 1e6);
                let times = format!("{our_us:.1} | {their_us:.1} | {:.1}", their_us / our_us);
                println!("| {records} | {case} | {times} | {} | {} |", ours.bytes, theirs.bytes);
            };
            if visit == VISITS[0] {
                row("first save", |figures| figures.first_save_seconds);
            }
            row(&format!("hop: {}", visit.replace('_', " ")), |figures| figures.hop_seconds);
            if visit == VISITS[2] {
                row("that visit alone", |figures| figures.visit_seconds);
            }
        }
    }
    Ok(())
}

fn with_images(
    program: &Arc<Program>,
    records: usize,
    visit: &str,
    rounds: u32,
) -> Result<Figures> {
    let arguments = format!("[{records}, \"{visit}\"]");
    let launched = Machine::launch(Arc::clone(program), &arguments, b"agent", Budget::default());
    let mut machine = launched.map_err(|failure| format!("{failure:?}"))?;
    run_to_go(&mut machine)?;

    let first_save_seconds = mean_seconds(rounds, || {
        black_box(machine.save()?);
        Ok(())
    })?;
    let mut image = machine.save()?;
    let hop_seconds = mean_seconds(rounds, || {
        let mut machine = Machine::restore(Arc::clone(program), image.clone(), Budget::default())?;
        visit_once(&mut machine)?;
        image = machine.save()?;
        Ok(())
    })?;
    let visit_seconds = mean_seconds(rounds, || visit_once(&mut machine))?;
    Ok(Figures { bytes: image.len(), first_save_seconds, hop_seconds, visit_seconds })
}

fn mean_seconds(rounds: u32, mut round: impl FnMut() -> Result<()>) -> Result<f64> {
    let start = Instant::now();
    (0..rounds).try_for_each(|_| round())?;
    Ok(start.elapsed().as_secs_f64() / f64::from(rounds))
}

fn visit_once(machine: &mut Machine) -> Result<()> {
    machine.refuel(Budget::default().fuel);
    machine.resume(Answer::Arrived);
    run_to_go(machine)
}

fn run_to_go(machine: &mut Machine) -> Result<()> {
    match machine.run() {
        Stop::Request(Request::Go { .. }) => Ok(()),
        other => Err(format!("the agent stopped with {other:?}").into()),
    }
}

fn with_pickle(records: usize, visit: &str, rounds: u32) -> Result<Figures> {
    let output = Command::new("python3")
        .args(["-B", "with_pickle.py", &records.to_string(), visit, &rounds.to_string()])
        .current_dir(DIRECTORY)
        .output()?;
    match String::from_utf8(output.stdout)?.split_whitespace().collect::<Vec<_>>()[..] {
        [bytes, first_save, hop, visit] => Ok(Figures {
            bytes: bytes.parse()?,
            first_save_seconds: first_save.parse()?,
            hop_seconds: hop.parse()?,
            visit_seconds: visit.parse()?,
        }),
        _ => Err(String::from_utf8_lossy(&output.stderr).into()),
    }
}
