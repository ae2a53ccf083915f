//! The types of Waypoint's HTTP API, and a client that rides out failures.
#![allow(unused_variables)]

pub mod api;
mod error;

use std::path::Path;

use api::*;
pub use error::{Error, Result};
use futures_util::stream::{BoxStream, Stream};
use waypoint_machine::Module;

/// Cheap to clone. It needs a tokio runtime.
#[derive(Clone)]
pub struct Client {}

/// A program that has been uploaded. Cheap to clone.
#[derive(Clone)]
pub struct Program {}

/// A launch that is durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledged {
    /// Its position in the input, from 1.
    pub number: u64,
    pub id: String,
}

impl Client {
    /// Reads the cluster's directory. No node has to be up.
    pub async fn connect(cluster_dir: impl AsRef<Path>) -> Result<Client> {
        todo!()
    }
    /// While a call is held up, the hook gets a sentence such as "waiting for …" every few seconds.
    pub fn on_waiting(self, hook: impl Fn(&str) + Send + Sync + 'static) -> Client {
        todo!()
    }
    /// The names of the places that have replicas.
    pub fn places(&self) -> Vec<String> {
        todo!()
    }
    pub fn check_place(&self, place: &str) -> std::result::Result<(), Problem> {
        todo!()
    }
    /// Each module comes after those that it depends on: first the prelude, last the main one.
    pub async fn put_program(&self, modules: &[Module]) -> Result<Program> {
        todo!()
    }
    /// Acknowledgements come in any order. A bad item gives `BadLine`, after all earlier ones are
    /// acknowledged. To stop at a line that does not parse, end the input and drain the output.
    pub fn launch(
        &self,
        program: &Program,
        batch: &str,
        limits: Limits,
        launches: impl Stream<Item = Launch> + Send + 'static,
    ) -> BoxStream<'static, Result<Acknowledged>> {
        todo!()
    }
    pub fn results(&self, batch: &str, wait: bool) -> BoxStream<'static, Result<Outcome>> {
        todo!()
    }
    /// Keeps following until `launching` has completed, and then until every launch has ended.
    pub fn results_while(
        &self,
        batch: &str,
        launching: impl Future<Output = ()> + Send + 'static,
    ) -> BoxStream<'static, Result<Outcome>> {
        todo!()
    }
    /// One launch's output as it comes. The last item has its outcome.
    pub fn follow(&self, batch: &str, id: &str) -> BoxStream<'static, Result<Progress>> {
        todo!()
    }
    pub async fn cancel(&self, batch: &str, id: Option<&str>) -> Result<()> {
        todo!()
    }
    pub async fn forget(&self, batch: &str) -> Result<()> {
        todo!()
    }
    pub async fn create_table(&self, table: &str) -> Result<()> {
        todo!()
    }
    /// One atomic step, applied once.
    pub async fn transact(
        &self,
        place: &str,
        table: &str,
        operations: Vec<Operation>,
    ) -> Result<Vec<Answer>> {
        todo!()
    }
    pub async fn get(&self, place: &str, table: &str, key: &str) -> Result<Option<Json>> {
        todo!()
    }
    pub async fn put(&self, place: &str, table: &str, key: &str, value: Json) -> Result<()> {
        todo!()
    }
    pub async fn add(&self, place: &str, table: &str, key: &str, amount: Json) -> Result<Json> {
        todo!()
    }
    pub async fn delete(&self, place: &str, table: &str, key: &str) -> Result<()> {
        todo!()
    }
    /// Returns how many rows it wrote, once all are durable. `BadLine` comes after all earlier ones are.
    pub async fn load(&self, table: &str, rows: impl Stream<Item = Row>) -> Result<u64> {
        todo!()
    }
    pub fn dump(&self, table: &str, place: Option<&str>) -> BoxStream<'static, Result<Row>> {
        todo!()
    }
    /// Answers within 5 s, with `None` for what it cannot reach.
    pub async fn status(&self) -> Result<Status> {
        todo!()
    }
    /// By node, with `None` for one that does not answer.
    pub async fn usage(&self) -> Result<Vec<Option<Usage>>> {
        todo!()
    }
    /// Returns once every place has shown that it can commit.
    pub async fn wait_for_service(&self) -> Result<()> {
        todo!()
    }
    pub async fn set_capacity(&self, place: &str, capacity: u64) -> Result<()> {
        todo!()
    }
}
