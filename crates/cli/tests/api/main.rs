//! The HTTP API and its client, against real processes.

mod client;
mod conditions;
mod errors;
mod fuzz;
mod greedy;
mod owners;
mod raw;
mod rights;

use std::path::Path;

use waypoint_client::{Client, Program};
use waypoint_compiler::Sources;
use waypoint_local::{Shape, Throwaway};
use waypoint_machine::Budget;

async fn start(nodes: usize, places: usize) -> (Throwaway, Client) {
    let binary = Path::new(env!("CARGO_BIN_EXE_waypoint"));
    let cluster = Throwaway::start(binary, Shape { nodes, places, capacity: None }).unwrap();
    let client = Client::connect(cluster.directory()).await.unwrap();
    client.wait_for_service().await.unwrap();
    (cluster, client)
}

async fn upload(client: &Client, source: &str) -> Program {
    let built = waypoint_compiler::build(&Sources::single("a.py", source), Budget::default());
    client.put_program(&built.unwrap().modules).await.unwrap()
}
