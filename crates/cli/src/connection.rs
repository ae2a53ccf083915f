//! What the commands that talk to a cluster share: finding it, a runtime, and hearing Ctrl-C.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::parser::ValueSource;
use tokio::signal::unix::{Signal, SignalKind, signal};
use waypoint_client::Client;
use waypoint_config::{Cluster, Token};

use crate::error::Error;
use crate::progress::Bar;

/// The main thread may block on standard output, so connections have threads of their own.
const RUNTIME_THREADS_MIN: usize = 2;
/// A load encodes its requests on them.
const RUNTIME_THREADS_MAX: usize = 6;
const CORES_PER_THREAD: usize = 4;

const WATCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct ClusterOption {
    /// The directory of the cluster to talk to, as `cluster init` wrote it
    #[arg(long, global = true, env = "WAYPOINT_CLUSTER", value_name = "DIR", display_order = 100)]
    cluster: Option<OsString>,
    /// An owner's token, in place of the operator's. Other users can see arguments, so prefer the
    /// variable
    #[arg(
        long,
        global = true,
        env = "WAYPOINT_TOKEN",
        hide_env_values = true,
        display_order = 101
    )]
    #[arg(allow_hyphen_values = true)]
    token: Option<OsString>,
    #[arg(skip)]
    is_named_by_variable: bool,
}

impl ClusterOption {
    pub fn note_sources(&mut self, matches: &clap::ArgMatches) {
        self.is_named_by_variable =
            matches.value_source("cluster") == Some(ValueSource::EnvVariable);
    }

    /// That of `--cluster` alone, for a command that must not meet a cluster by accident.
    pub fn directory_on_command_line(&self) -> Option<&Path> {
        self.directory().filter(|_| !self.is_named_by_variable)
    }

    pub fn directory(&self) -> Option<&Path> {
        self.cluster.as_deref().filter(|name| !name.is_empty()).map(Path::new)
    }

    /// An empty one is an error, or a script that had lost its token would act as the operator.
    pub fn token(&self) -> Result<Option<Token>, Error> {
        let unusable = || Error::Input("--token or WAYPOINT_TOKEN holds no token".to_owned());
        let parse = |text: &OsString| text.to_str().and_then(Token::parse).ok_or_else(unusable);
        self.token.as_ref().map(parse).transpose()
    }

    /// Runs `work` with a client of the named cluster, and meanwhile founds that if it is new.
    pub fn with_client(
        &self,
        work: impl AsyncFnOnce(Client) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let directory = self.required_directory()?;
        block_on(async {
            let client = connect_as(directory, self.token()?).await?;
            client.found_if_nodes_are_up().await?;
            tokio::select! {
                Err(error) = client.found() => Err(error.into()),
                outcome = work(client.clone()) => outcome,
            }
        })
    }

    /// The same for a command that only reads what users have stored. It founds no empty cluster: that has nothing
    /// to read, so the ticket has more likely come back with an image, and the data is gone.
    pub fn with_reading_client(
        &self,
        work: impl AsyncFnOnce(Client) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let directory = self.required_directory()?;
        if Cluster::open(directory).is_ok_and(|cluster| cluster.map().is_loading()) {
            return self.with_client(work);
        }
        block_on(async { work(connect_as(directory, self.token()?).await?).await })
    }

    pub fn required_directory(&self) -> Result<&Path, Error> {
        let unnamed = "no cluster is named: give --cluster DIR, or set WAYPOINT_CLUSTER. \
                       `waypoint cluster up DIR` starts one";
        self.directory().ok_or_else(|| Error::Input(unnamed.to_owned()))
    }
}

/// As the operator.
pub async fn connect(directory: &Path) -> Result<Client, Error> {
    connect_as(directory, None).await
}

/// A client that says on standard error what it is waiting for.
pub async fn connect_as(directory: &Path, token: Option<Token>) -> Result<Client, Error> {
    // It may have several connections to each of hundreds of nodes.
    waypoint_server::raise_open_file_limit();
    let bar = Bar::new("restoring");
    let client = Client::connect_as(directory, token).await?.on_waiting(bar.notes());
    Ok(client.on_loading(move |copied| bar.show_places(copied)))
}

pub fn block_on<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = (cores / CORES_PER_THREAD).clamp(RUNTIME_THREADS_MIN, RUNTIME_THREADS_MAX);
    let runtime = builder.worker_threads(threads).enable_all().build();
    let runtime = runtime.map_err(|error| Error::Work(format!("cannot start threads: {error}")))?;
    let result = runtime.block_on(work);
    // Dropping it would wait for any lookup of a host's name.
    runtime.shutdown_background();
    result
}

/// The binary that local nodes run.
pub fn this_binary() -> Result<PathBuf, Error> {
    std::env::current_exe()
        .map_err(|error| Error::Work(format!("cannot find this program's own file: {error}")))
}

/// Checks on local nodes, and returns only when one has died.
pub async fn watch(mut check: impl FnMut() -> Result<(), waypoint_local::Error>) -> Error {
    loop {
        if let Err(error) = check() {
            return error.into();
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

/// Once this has been made, SIGINT and SIGTERM no longer end the process, so that it can tidy up.
pub struct Interrupts {
    interrupt: Signal,
    terminate: Signal,
}

impl Interrupts {
    pub fn catch() -> Result<Interrupts, Error> {
        let catch = |kind| {
            signal(kind).map_err(|error| Error::Work(format!("cannot catch signals: {error}")))
        };
        let interrupt = catch(SignalKind::interrupt())?;
        Ok(Interrupts { interrupt, terminate: catch(SignalKind::terminate())? })
    }

    pub async fn next(&mut self) -> Error {
        let kind = tokio::select! {
            _ = self.interrupt.recv() => SignalKind::interrupt(),
            _ = self.terminate.recv() => SignalKind::terminate(),
        };
        Error::Interrupted(kind.as_raw_value() as u8)
    }
}
