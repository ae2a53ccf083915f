//! The simulator's command: survey a range of seeds, or trace one.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use waypoint_sim::{Crowd, Detail, ExpectedFailures, Features, Seeds, Survey};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs real Waypoint nodes through simulated faults, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and prints how often each rare path was reached.
    Survey {
        /// How many seeds.
        seeds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[command(flatten)]
        surveying: Surveying,
        #[command(flatten)]
        features: Features,
    },
    /// Runs the seeds that CI runs, and prints those that fail.
    Suite(Suite),
    /// Runs many seeds with garbled packets among the real ones, and prints each panic.
    Fuzz {
        /// How many seeds.
        seeds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, value_enum, default_value_t = Detail::Nothing)]
        detail: Detail,
        #[command(flatten)]
        features: Features,
    },
    /// Counts what a hop and an idle node send, in calm clusters of several sizes.
    Crowd {
        /// The sizes, with a place for each node.
        #[arg(default_values_t = [16, 1000], value_parser = clap::value_parser!(u32).range(2..))]
        nodes: Vec<u32>,
        /// Each makes about ten hops a second.
        #[arg(long, default_value_t = 1)]
        agents_per_node: u32,
        // This shows what relays cost: a hop took 11.3 packets at 1,000 nodes with them, and 9.8 at
        // 16 without (journal/decisions/45-relays.md, which has no figure for this flag). No reason for its
        // being off is recorded, but real clusters of over 48 nodes use relays. Use it for
        // comparison after a change to the overlay.
        /// Use no relays, however large the cluster.
        #[arg(long)]
        direct: bool,
    },
    /// Replays one seed, and prints what happens.
    Trace {
        seed: u64,
        #[arg(long, value_enum, default_value_t = Detail::Story)]
        detail: Detail,
        #[command(flatten)]
        features: Features,
    },
}

#[derive(clap::Args)]
struct Surveying {
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Gives up a range of seeds once this many of them have failed.
    #[arg(long, default_value_t = 10)]
    violations: usize,
    /// The seeds that must fail. The list is written afresh beside this program.
    #[arg(long, value_name = "FILE", default_value = ExpectedFailures::PATH)]
    expected_failures: PathBuf,
}

#[derive(clap::Args)]
// The new list of expected failures is complete only if every seed has run.
#[command(mut_arg("violations", |it| it.default_value("1000")))]
struct Suite {
    /// Runs only the lines that have this in their flags, such as `losses`.
    #[arg(default_value = "", hide_default_value = true)]
    only: String,
    /// Runs only this many seeds of each line.
    #[arg(long, value_name = "SEEDS")]
    first: Option<u64>,
    /// A run that shows only a known issue does not fail.
    #[arg(long)]
    known_issues: bool,
    #[arg(long, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/suite"))]
    file: PathBuf,
    #[command(flatten)]
    surveying: Surveying,
}

fn main() -> ExitCode {
    let is_clean = match Command::parse() {
        Command::Survey { seeds, from, surveying, features } => {
            let seeds = Seeds { range: from..from.saturating_add(seeds), features };
            surveying.run(&[seeds], report_paths).unwrap_or_else(complain)
        }
        Command::Suite(options) => suite(options).unwrap_or_else(complain),
        Command::Fuzz { seeds, from, detail, features } => {
            fuzz(features, from..from.saturating_add(seeds), detail)
        }
        Command::Crowd { nodes, agents_per_node, direct } => nodes
            .into_iter()
            .all(|nodes| crowd(Crowd { nodes, agents_per_node, is_direct: direct })),
        Command::Trace { seed, detail, features } => {
            let violation = waypoint_sim::run(features, seed, detail).violation;
            println!("seed {seed}: {}", violation.as_deref().unwrap_or("every promise was kept"));
            violation.is_none()
        }
    };
    if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn read<T>(path: &Path, parse: impl Fn(&str) -> Result<T, String>) -> Result<T, String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
    text.and_then(|text| parse(&text)).map_err(|error| format!("{}: {error}", path.display()))
}

impl Surveying {
    /// Runs the seeds, prints what `report` makes of each range, and says whether all passed.
    fn run(&self, ranges: &[Seeds], report: impl Fn(&Seeds, &Survey)) -> Result<bool, String> {
        let began = Instant::now();
        let cores = std::thread::available_parallelism().ok();
        let threads = self.threads.or(cores).map_or(1, usize::from);
        let listed = read(&self.expected_failures, ExpectedFailures::parse)?;
        let mut revised = listed.clone();
        let surveys = waypoint_sim::survey_all(ranges, &mut revised, threads, self.violations);
        ranges.iter().zip(&surveys).for_each(|(seeds, survey)| report(seeds, survey));

        match write_beside_binary(&revised) {
            Ok(_) if revised == listed => {}
            Ok(new) => {
                let (old, new) = (self.expected_failures.display(), new.display());
                println!("Other seeds meet known issues now. To review them: diff {old} {new}");
            }
            Err(error) => eprintln!("cannot write the new list of expected failures: {error}"),
        }
        let seeds: u64 = surveys.iter().map(|it| it.seeds).sum();
        let failed: usize = surveys.iter().map(|it| it.violations.len()).sum();
        let more = match surveys.iter().map(|it| it.expected_failures.len()).sum::<usize>() {
            0 => String::new(),
            expected => format!(" and {expected} more as expected"),
        };
        let is_plain = ranges.iter().all(|it| it.features == Features::default());
        let note = if is_plain { ", with no features (see --help)" } else { "" };
        let time = format!("{:.1} s on {threads} threads", began.elapsed().as_secs_f64());
        println!("{seeds} seeds, {failed} failed{more}, in {time}{note}");
        Ok(failed == 0)
    }
}

fn write_beside_binary(list: &ExpectedFailures) -> std::io::Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name("expected-failures");
    std::fs::write(&path, list.to_string())?;
    Ok(path)
}

fn report_paths(_: &Seeds, survey: &Survey) {
    println!("{:<48} {:>8} {:>12}", "path", "seeds", "times");
    for (path, (seeds, times)) in &survey.paths {
        println!("{path:<48} {seeds:>8} {times:>12}");
    }
    for (seed, violation) in &survey.expected_failures {
        println!("as expected, seed {seed}: {violation}");
    }
    for (seed, violation) in &survey.violations {
        println!("seed {seed}: {violation}");
    }
}

fn suite(Suite { only, first, known_issues, file, surveying }: Suite) -> Result<bool, String> {
    let mut ranges = read(&file, Seeds::parse_all)?;
    ranges.retain(|seeds| seeds.features.flags().contains(&only));
    if ranges.is_empty() {
        return Err(format!("no line of {} has `{only}` in its flags", file.display()));
    }
    for Seeds { range, features } in &mut ranges {
        range.end = range.end.min(range.start.saturating_add(first.unwrap_or(u64::MAX)));
        features.known_issues |= known_issues;
    }
    surveying.run(&ranges, |seeds, survey| {
        for (seed, violation) in &survey.violations {
            println!("seed {seed} {}: {violation}", seeds.features.flags());
        }
    })
}

fn complain(error: String) -> bool {
    eprintln!("error: {error}");
    false
}

fn crowd(crowd: Crowd) -> bool {
    let (began, nodes) = (Instant::now(), crowd.nodes);
    let Ok(costs) = crowd.measure().inspect_err(|error| println!("{nodes} nodes: {error}")) else {
        return false;
    };
    let (rate, seconds) = (costs.hops_per_node_second, began.elapsed().as_secs_f64());
    println!("{nodes} nodes, each with {rate:.1} hops a second, simulated in {seconds:.2} s");
    println!("{:37} packets    items  relayed    bytes  busiest/mean", "");
    for (what, cost) in [
        ("a hop", costs.per_hop),
        ("a second of an idle node, at first", costs.fresh),
        ("the same, afterwards", costs.afterwards),
    ] {
        let waypoint_sim::Cost { packets, items, forwarded, bytes, busiest_packets } = cost;
        print!("  {what:<34} {packets:>8.2} {items:>8.2} {forwarded:>8.2}");
        println!(" {bytes:>8.0} {busiest_packets:>13.2}");
    }
    true
}

fn fuzz(features: Features, seeds: std::ops::Range<u64>, detail: Detail) -> bool {
    let (mut forgeries, mut stops, mut panics) = (0, 0, 0);
    for seed in seeds {
        let (run, _) = waypoint_sim::run_with_forgeries(features, seed, detail);
        forgeries += run.paths.get("forgery: given to a node").unwrap_or(&0);
        if let Some(panic) = run.violation {
            println!("seed {seed}: {panic}");
            match waypoint_sim::is_stop_at_a_false_record(&panic) {
                true => stops += 1,
                false => panics += 1,
            }
        }
    }
    println!(
        "{forgeries} readable forgeries, {stops} stops at a false record, {panics} other panics"
    );
    panics == 0
}
