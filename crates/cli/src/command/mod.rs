//! One file for each command.

mod audit;
mod backup;
mod batches;
mod cancel;
mod certificates;
mod check;
mod close;
mod cluster;
mod completions;
mod console;
mod forget;
mod history;
mod inspect;
mod launch;
mod list;
mod night;
mod node;
mod place;
mod placement;
mod resource;
mod results;
mod retry;
mod run;
mod schedule;
mod send;
mod serve;
mod status;
mod stuck;
mod table;
mod token;
mod upgrade;

use crate::connection::ClusterOption;
use crate::error::Error;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Build a program as `launch` does, top levels included. It cannot find what only a function would meet
    Check(check::Check),
    /// Run a program's top level and then its `main`, printing its output and its result
    Run(run::Run),
    /// Launch an agent for each line of input, and print its id once it is durable
    Launch(launch::Launch),
    /// Print the outcomes of a batch's launches
    Results(results::Results),
    /// Send a value to a launch's `main`, which gets it from `receive()`
    Send(send::Send),
    /// Show how far each batch has got
    Batches(batches::Batches),
    /// Find launches by their batch, id, labels, status or start
    List(list::List),
    /// Show the places that a launch has visited, and when
    History(history::History),
    /// Show where a launch's agents are, their variables, and what each waits for
    Inspect(inspect::Inspect),
    /// Show the longest waits, grouped by cause, and what to do about them
    Stuck(stuck::Stuck),
    /// Resume held agents from their last waits
    Retry(retry::Retry),
    /// Cancel a batch, or one launch of it, by raising `Cancelled` in its agents
    Cancel(cancel::Cancel),
    /// Give up a batch's unfinished launchers, so that `results --wait` can succeed without them
    Close(close::Close),
    /// Free the outcomes of a batch that has ended
    Forget(forget::Forget),
    /// Have the cluster launch a program at set times
    #[command(subcommand)]
    Schedule(schedule::Schedule),
    /// Create, load and dump the places' tables
    #[command(subcommand)]
    Table(table::Table),
    /// Bind names to HTTP services and databases, for agents to use
    #[command(subcommand)]
    Resource(resource::Resource),
    /// Make or restore a cluster, and start and stop its nodes on this machine
    #[command(subcommand)]
    Cluster(cluster::Cluster),
    /// Copy a running cluster into a directory, or check such a backup
    Backup(backup::Backup),
    /// End a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Upgrade),
    /// Run one node in the foreground
    Serve(serve::Serve),
    /// Show the nodes, and what each place holds
    Status(status::Status),
    /// Print a link that opens the web console, signed in
    Console,
    /// Add or remove a node
    #[command(subcommand)]
    Node(node::Node),
    /// Add or change a place
    #[command(subcommand)]
    Place(place::Place),
    /// Create, list and revoke tokens
    #[command(subcommand)]
    Token(token::Token),
    /// Print who changed what, from every node's audit log
    Audit,
    /// Run a batch of reconciliation agents, time it, and check every answer
    Night(night::Night),
    /// Print a script that completes these commands in a shell
    Completions(completions::Completions),
    /// Print the OpenAPI document of the HTTP API
    Openapi,
}

impl Command {
    pub fn run(self, named: &ClusterOption) -> Result<(), Error> {
        match self {
            Command::Check(check) => check.run(),
            Command::Run(run) => run.run(named),
            Command::Launch(launch) => launch.run(named),
            Command::Results(results) => results.run(named),
            Command::Send(send) => send.run(named),
            Command::Batches(batches) => batches.run(named),
            Command::List(list) => list.run(named),
            Command::History(history) => history.run(named),
            Command::Inspect(inspect) => inspect.run(named),
            Command::Stuck(stuck) => stuck.run(named),
            Command::Retry(retry) => retry.run(named),
            Command::Cancel(cancel) => cancel.run(named),
            Command::Close(close) => close.run(named),
            Command::Forget(forget) => forget.run(named),
            Command::Schedule(schedule) => schedule.run(named),
            Command::Table(table) => table.run(named),
            Command::Resource(resource) => resource.run(named),
            Command::Cluster(cluster) => cluster.run(named),
            Command::Backup(backup) => backup.run(named),
            Command::Serve(serve) => serve.run(),
            Command::Status(status) => status.run(named),
            Command::Console => console::run(named),
            Command::Node(node) => node.run(named),
            Command::Place(place) => place.run(named),
            Command::Token(token) => token.run(named),
            Command::Upgrade(upgrade) => upgrade.run(named),
            Command::Audit => audit::run(named),
            Command::Night(night) => night.run(named),
            Command::Completions(completions) => completions.run(),
            Command::Openapi => crate::output::write(waypoint_server::openapi_document()),
        }
    }
}
