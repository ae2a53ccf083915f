//! `waypoint run`: builds a program, and follows one launch of it from start to end.
//!
//! The launch has a batch to itself, under a name from a node. On a named cluster the batch is forgotten
//! only if no agent failed and everything has been printed. Otherwise the batch holds something that the
//! user has not seen, so it is kept and named, and cancelled if the run was cut short. A throwaway
//! cluster simply goes.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use futures_util::{TryStreamExt, stream};
use waypoint_client::Client;
use waypoint_client::api::{Json, Launch, Limits, Outcome, Progress, Tracing};
use waypoint_config::Token;
use waypoint_local::{Shape, Throwaway};
use waypoint_machine::Module;

use crate::budget::BudgetOptions;
use crate::connection::{self, ClusterOption, Interrupts};
use crate::error::Error;
use crate::narrator::Narrator;
use crate::{output, program, report};

const LAUNCH_ID: &str = "main";

/// Tidying up needs every place, and one that is down must not keep the user waiting.
const TIDY_TIMEOUT: Duration = Duration::from_secs(3);
/// How often to look for waits that have become long.
const WAIT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Run {
    /// The program's main file
    file: PathBuf,
    /// The arguments of `main`, each a JSON value
    #[arg(value_name = "JSON_ARG", value_parser = json_argument, allow_negative_numbers = true)]
    arguments: Vec<Json>,
    /// Places in the throwaway cluster that is used when none is named
    #[arg(long, value_name = "N", default_value_t = 4)]
    places: usize,
    /// Processes in that cluster
    #[arg(long, value_name = "N", default_value_t = 1)]
    nodes: usize,
    // This turns tracing off. On the cheapest hop, a node then took 84,243 instructions instead of
    // 188,433 (journal/decisions/62-paths-and-memory-reports.md). No reason for its being off is recorded,
    // but with it `run` says nothing until the agent prints. Use it to time a program, or for one
    // with very many hops.
    /// Do not show hops, refusals and long waits on standard error
    #[arg(long)]
    no_path: bool,
    // This shows what makes an agent large (journal/decisions/62-paths-and-memory-reports.md). Neither its
    // gain nor its own cost was measured, and no reason for its being off is recorded. It measures
    // the agent at every wait. Use it when an agent is refused as `too_large`, or nears its memory
    // budget.
    /// Say which variables held the bytes, at the wait where an agent was largest
    #[arg(long)]
    memory: bool,
    #[command(flatten)]
    imports: program::ImportPaths,
    #[command(flatten)]
    budget: BudgetOptions,
}

struct Job {
    modules: Vec<Module>,
    arguments: Json,
    limits: Limits,
    shows_path: bool,
    shows_memory: bool,
    printer: Printer,
}

/// Standard output, on which the result needs a line of its own.
#[derive(Default)]
struct Printer {
    has_printed: Cell<bool>,
    is_mid_line: Cell<bool>,
}

impl Printer {
    fn print(&self, text: &str) -> Result<(), Error> {
        if !text.is_empty() {
            self.has_printed.set(true);
            self.is_mid_line.set(!text.ends_with('\n'));
        }
        output::write(text)
    }

    fn print_line(&self, line: &str) -> Result<(), Error> {
        self.print(&format!("{}{line}\n", if self.is_mid_line.get() { "\n" } else { "" }))
    }
}

impl Run {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        let printer = Printer::default();
        // A script with no `main` needs no cluster, so one that cannot be opened is reported only later.
        let has_older_nodes = named.directory().is_some_and(|directory| {
            let asked = connection::block_on(async {
                let client = connection::connect_as(directory, named.token()?).await?;
                Ok::<_, Error>(client.may_have_older_nodes().await)
            });
            asked.unwrap_or(false)
        });
        let built = program::build(
            &self.imports.sources(&self.file)?.with_older_nodes(has_older_nodes),
            self.budget.top_level_budget(),
            |text| printer.print(text),
        )?;
        if !built.has_main {
            return self.end_without_main(&printer);
        }
        let job = Job {
            modules: built.modules,
            arguments: Json::of(&self.arguments).map_err(waypoint_client::Error::from)?,
            limits: self.budget.limits(),
            shows_path: !self.no_path,
            shows_memory: self.memory,
            printer,
        };
        let shape = Shape { nodes: self.nodes, places: self.places, capacity: None };
        match named.directory() {
            Some(directory) => connection::block_on(job.run_on_named(directory, named.token()?)),
            None => conclude(&connection::block_on(job.run_on_throwaway(shape))?, &job.printer),
        }
    }

    /// A script that prints is complete without a `main`. One that does nothing was meant to have one.
    fn end_without_main(&self, printer: &Printer) -> Result<(), Error> {
        if !self.arguments.is_empty() {
            return Err(program::lacks_main(&self.file));
        }
        if !printer.has_printed.get() {
            let file = self.file.display();
            output::note(&format!("{file} has no `main`, so no agent ran: define `def main():`"));
        }
        Ok(())
    }
}

impl Job {
    async fn run_on_throwaway(&self, shape: Shape) -> Result<Outcome, Error> {
        let mut interrupts = Interrupts::catch()?;
        let mut cluster = Throwaway::start(&connection::this_binary()?, shape)?;
        let client = connection::connect(cluster.directory()).await?.of_a_new_cluster();
        tokio::select! {
            outcome = async { self.launch_and_follow(&client, &name_batch(&client).await?).await } => outcome,
            error = interrupts.next() => Err(error),
            error = connection::watch(|| cluster.check()) => Err(error),
        }
    }

    async fn run_on_named(&self, directory: &Path, token: Option<Token>) -> Result<(), Error> {
        let mut interrupts = Interrupts::catch()?;
        let client = connection::connect_as(directory, token).await?;
        let batch = &tokio::select! {
            batch = name_batch(&client) => batch?,
            error = interrupts.next() => return Err(error),
        };
        let outcome = tokio::select! {
            outcome = self.launch_and_follow(&client, batch) => outcome,
            error = interrupts.next() => Err(error),
        };
        let concluded = match outcome {
            Ok(outcome) => conclude(&outcome, &self.printer),
            Err(error @ (Error::Interrupted(_) | Error::Output(_))) => {
                if !try_briefly(self.cancel(&client, batch), &mut interrupts).await {
                    output::note(&format!("it may still be running: `waypoint cancel {batch}`"));
                }
                Err(error)
            }
            Err(error) => return Err(error),
        };
        if concluded.is_err() {
            output::note(&format!(
                "its batch is kept: `waypoint inspect {batch} {LAUNCH_ID} --full` shows all of it, \
                 and `waypoint forget {batch}` frees it"
            ));
        } else if !try_briefly(client.forget(batch), &mut interrupts).await {
            output::note(&format!("its batch remains: `waypoint forget {batch}`"));
        }
        concluded
    }

    async fn launch_and_follow(&self, client: &Client, batch: &str) -> Result<Outcome, Error> {
        let program = client.put_program(&self.modules).await?;
        let places = client.open_places().await;
        let place = places.first().cloned().unwrap_or_default();
        let launch = Launch {
            id: LAUNCH_ID.to_owned(),
            place,
            args: self.arguments.clone(),
            labels: Default::default(),
        };
        let tracing = match (self.shows_memory, self.shows_path) {
            (true, _) => Tracing::Memory,
            (false, true) => Tracing::Path,
            (false, false) => Tracing::Off,
        };
        let launches = stream::iter([launch]);
        let durable = client.launch_traced(&program, batch, self.limits, tracing, launches);
        durable.try_collect::<Vec<_>>().await?;
        self.follow(client, batch, Narrator::new(&places, Instant::now())).await
    }

    async fn follow(
        &self,
        client: &Client,
        batch: &str,
        mut narrator: Narrator,
    ) -> Result<Outcome, Error> {
        let mut news = client.follow(batch, LAUNCH_ID);
        let mut printed = String::new();
        let mut checks = tokio::time::interval(WAIT_CHECK_INTERVAL);
        loop {
            let progress = tokio::select! {
                progress = news.try_next() => progress?,
                _ = checks.tick() => {
                    narrator.long_waits(Instant::now()).iter().for_each(|line| output::note(line));
                    continue;
                }
            };
            let Some(progress) = progress else { break };
            self.show(&progress, printed.len(), &mut narrator)?;
            printed += &progress.output;
            let Some(mut outcome) = progress.outcome else { continue };
            // Some lines may have been shown before the gap was known.
            if let Some(after_gap) = &mut outcome.output_after_gap {
                let mut all = outcome.output.clone();
                after_gap.iter().for_each(|line| all.push(line));
                *after_gap = all.without(&printed);
            }
            narrator.finish().inspect(|line| output::note(line));
            if self.shows_memory {
                let peak = progress.trace.and_then(|trace| trace.peak);
                output::note(&report::describe_peak(peak.as_ref()));
            }
            if let Some(state) = &mut outcome.state {
                state.memory.take_if(|memory| narrator.has_told(memory));
            }
            return Ok(outcome);
        }
        Err(Error::Work(format!("the launch has no outcome: `waypoint results {batch}`")))
    }

    /// The output and the path go to two streams, but in the order in which they happened.
    fn show(
        &self,
        progress: &Progress,
        earlier_bytes: usize,
        narrator: &mut Narrator,
    ) -> Result<(), Error> {
        let mut shown_bytes = 0;
        if let Some(trace) = progress.trace.as_ref().filter(|_| self.shows_path) {
            narrator.begin(trace);
            for note in &trace.notes {
                let Some(line) = narrator.hear(note, Instant::now()) else { continue };
                let end = (note.output_bytes as usize).saturating_sub(earlier_bytes);
                if let Some(before) = progress.output.get(shown_bytes..end) {
                    self.printer.print(before)?;
                    shown_bytes = end;
                }
                output::note(&line);
            }
        }
        self.printer.print(&progress.output[shown_bytes..])
    }

    async fn cancel(&self, client: &Client, batch: &str) -> waypoint_client::Result<()> {
        // The launch may still be on its way, and only a batch that exists can be cancelled.
        client.begin_launcher(batch, None, stream::empty())?.finish().await?;
        client.cancel(batch, None).await?;
        client.results(batch, true).try_collect::<Vec<_>>().await.map(drop)
    }
}

/// This is the run's first request, so the cluster may have yet to be founded.
async fn name_batch(client: &Client) -> waypoint_client::Result<String> {
    client.found().await?;
    client.name_batch().await
}

/// Returns whether the work succeeded in the time that tidying up may take.
async fn try_briefly(
    work: impl Future<Output = waypoint_client::Result<()>>,
    interrupts: &mut Interrupts,
) -> bool {
    tokio::select! {
        done = work => done.is_ok(),
        () = tokio::time::sleep(TIDY_TIMEOUT) => false,
        _ = interrupts.next() => false,
    }
}

fn conclude(outcome: &Outcome, printer: &Printer) -> Result<(), Error> {
    if let Some(lines) = &outcome.output_after_gap {
        output::note("some output may have been lost here, with a place");
        lines.iter().try_for_each(|line| printer.print_line(line))?;
    }
    if let Some(result) = outcome.result.as_ref().filter(|result| !result.is_null()) {
        printer.print_line(&result.to_string())?;
    }
    if outcome.dead_letters > 0 {
        let letters = output::count(outcome.dead_letters as usize, "dead letter");
        output::note(&format!("{letters}: sent to an agent that ended without receiving"));
    }
    report::describe_failures(outcome).map_or(Ok(()), |reports| Err(Error::Program(reports)))
}

fn json_argument(text: &str) -> Result<Json, String> {
    Json::parse(text)
        .map_err(|problem| format!("it is not JSON: {problem}. Write a string as '\"text\"'"))
}
