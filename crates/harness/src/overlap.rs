//! A script that reads a batch's results while its `launch` is still sending.
//!
//! The reader starts once the first launch has been acknowledged or refused, and the rest of the input comes later.
//! Sometimes the launcher is paused in between, for longer than a reader waits for it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Child;
use tokio::time::sleep;
use waypoint_client::api::SILENCE_MAX;

use crate::command::{Command, Exit};
use crate::history::Event;
use crate::plan::Trip;
use crate::run::{Stage, pause_ms};
use crate::script::Scripts;

const TRIPS: u32 = 4;
const GAP_MS_MAX: u64 = 2000;
const PAUSE: Duration = SILENCE_MAX.saturating_add(Duration::from_secs(2));
const PAUSE_ONE_IN: u32 = 8;
const REFUSAL: &str = "the cluster has refused";

pub async fn work(stage: Arc<Stage>, scripts: Arc<Scripts>, mut rng: Rng) {
    for number in (1..).take_while(|_| stage.is_open()) {
        let (batch, pauses) = (format!("overlap-{number}"), number % PAUSE_ONE_IN == 0);
        let overlapped = overlap(&stage, &scripts, batch, pauses, &mut rng).await;
        stage.recorder.note(overlapped.unwrap_or_else(|it| Event::Trouble(format!("{it:#}"))));
    }
}

async fn overlap(
    stage: &Stage,
    Scripts { binary, directory, .. }: &Scripts,
    batch: String,
    pauses: bool,
    rng: &mut Rng,
) -> Result<Event> {
    let trips = (0..TRIPS).map(|id| {
        let (start, witness) = (stage.places.draw_open(rng), stage.places.draw_open(rng));
        Trip { id: id.to_string(), variant: 0, start, witness, stops: Vec::new(), lingers: false }
    });
    let launch = Command::Launch { batch: batch.clone(), trips: trips.collect() };
    let input = launch.input();
    let (first, rest) = input.split_at(input.find('\n').map_or(0, |end| end + 1));

    let mut child = launch.start(binary, directory)?;
    let mut stdin = child.stdin.take().context("the launcher has no input")?;
    // If the command exits without reading its input, its status says why.
    let _ = stdin.write_all(first.as_bytes()).await;
    let (printed, said) = first_answer(&mut child).await?;

    let launching = async {
        if pauses {
            signal(&child, Signal::STOP)?;
            sleep(PAUSE).await;
            signal(&child, Signal::CONT)?;
        }
        pause_ms(rng.u64(..GAP_MS_MAX)).await;
        let _ = stdin.write_all(rest.as_bytes()).await;
        drop(stdin);
        let mut output = child.wait_with_output().await?;
        output.stdout.splice(..0, printed);
        output.stderr.splice(..0, said);
        ensure!(
            !(output.status.success() && tells_of_a_refusal(&output.stderr)),
            "the launcher of {batch} succeeded after a refusal"
        );
        Exit::of(output)
    };
    let results = Command::Results { batch: batch.clone() };
    let (launcher, reader) = tokio::try_join!(launching, results.run(binary, directory))?;
    Ok(Event::Overlapped { batch, launcher, reader })
}

/// Reads a launcher's output and its messages until it has acknowledged or refused a launch, or has exited.
/// The checker decides whether a refusal was justified.
async fn first_answer(launcher: &mut Child) -> Result<(Vec<u8>, Vec<u8>)> {
    let (mut printed, mut said) = (Vec::new(), Vec::new());
    let streams = launcher.stdout.as_mut().zip(launcher.stderr.as_mut());
    let (stdout, stderr) = streams.context("the launcher has no output")?;
    let refusing = async {
        while !tells_of_a_refusal(&said) && stderr.read_buf(&mut said).await? > 0 {}
        std::io::Result::Ok(said.len())
    };
    tokio::select! {
        read = stdout.read_buf(&mut printed) => read?,
        read = refusing => read?,
    };
    Ok((printed, said))
}

fn tells_of_a_refusal(said: &[u8]) -> bool {
    String::from_utf8_lossy(said).contains(REFUSAL)
}

fn signal(child: &Child, signal: Signal) -> Result<()> {
    let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).context("it has no process")?;
    Ok(kill_process(pid, signal)?)
}
