//! A simulated client that never gives up. It often uses short timeouts, so that its requests are
//! repeated at other nodes while the first copies are still in flight.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use waypoint_node::{ClusterMap, Edit, EditError, NodeId, Request, Response, Status};
use waypoint_place::{Command, LaunchKey, NewLaunch, PlaceId, Rejection, Reply, Terms};

use crate::programs::Release;
use crate::random::Random;
use crate::sim::Sim;

const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct Client<'a> {
    sim: &'a Sim,
    pub random: Random,
    node: NodeId,
    /// How often a command has gone unanswered, so that the client has turned to another node.
    pub node_changes: u64,
}

impl<'a> Client<'a> {
    pub fn new(sim: &'a Sim) -> Client<'a> {
        let mut random = sim.random();
        Client { sim, node: random.pick(&sim.nodes()), node_changes: 0, random }
    }

    /// It asks this node first.
    pub fn at(sim: &'a Sim, node: NodeId) -> Client<'a> {
        Client { node, ..Client::new(sim) }
    }

    pub async fn command(&mut self, place: PlaceId, command: Command) -> Reply {
        self.command_with_code(place, command, None).await
    }

    /// Opens a session, and returns how many the place then has. The ids follow the clock, so only this
    /// number shows whether an earlier one was lost.
    #[cfg(test)]
    pub async fn open_and_count_sessions(&mut self, place: PlaceId) -> u64 {
        let session = match self.command(place, Command::OpenSession).await {
            Reply::Session(session) => session,
            reply => panic!("a session was answered with {reply:?}"),
        };
        loop {
            let rank = self.sim.world().hosts.iter().find_map(|host| {
                host.node()?.with_replica(place, |_, state| state.rank_of_session(session))?
            });
            match rank {
                Some(rank) => return rank,
                None => self.sim.sleep(Duration::from_millis(1)).await,
            }
        }
    }

    pub async fn set_capacity(&mut self, place: PlaceId, capacity: u64) {
        if let Reply::Session(session) = self.command(place, Command::OpenSession).await {
            self.command(place, Command::SetCapacity { capacity, session }).await;
        }
    }

    /// Launches with the default terms.
    pub async fn launch(
        &mut self,
        launch: LaunchKey,
        home: PlaceId,
        code: &Release,
        arguments: Bytes,
    ) -> Reply {
        let registrar = self.sim.map().directory().registrar_of(&launch);
        let terms = Terms {
            launch,
            home,
            program: code.manifest.hash(),
            limits: Default::default(),
            tables: None,
            tracing: Default::default(),
            on_failure: Default::default(),
            options: Vec::new(),
        };
        let command = Command::Launch(NewLaunch::new(Arc::new(terms), arguments));
        self.command_with_code(registrar, command, Some(code)).await
    }

    /// Sends a command until it is answered, and uploads `code` to any node that lacks the program.
    pub async fn command_with_code(
        &mut self,
        place: PlaceId,
        command: Command,
        code: Option<&Release>,
    ) -> Reply {
        loop {
            match (self.ask(Request::Command { place, command: command.clone() }).await, code) {
                (
                    Some(Response::Reply(Reply::Rejected(
                        Rejection::Busy
                        | Rejection::ShortOfDisk
                        | Rejection::ShortOfMemory
                        | Rejection::HomeBusy(_)
                        | Rejection::HomeSilent(_),
                    ))),
                    _,
                ) => {
                    self.sim.reach("client: told that a place is busy");
                    self.sim.sleep(self.random.millis(10..=500)).await;
                }
                (Some(Response::Reply(reply)), _) => return reply,
                (Some(Response::UnknownProgram(_)), Some(code)) => self.put_program(code).await,
                (Some(Response::UnknownPlace), _) if self.sim.is_added(place) => {
                    self.sim.sleep(self.random.millis(1..=100)).await;
                }
                (None, _) => {
                    self.sim.reach("client: tried another node");
                    self.node_changes += 1;
                    self.sim.sleep(self.random.millis(1..=100)).await;
                    self.node = self.random.pick(&self.sim.nodes());
                }
                (Some(response), _) => panic!("{command:?} was answered with {response:?}"),
            }
        }
    }

    pub async fn edit_map(&mut self, edit: Edit) -> Result<Arc<ClusterMap>, String> {
        self.try_edit(&edit).await.map_err(|error| format!("{edit:?} was refused: {error}"))
    }

    pub async fn try_edit(&mut self, edit: &Edit) -> Result<Arc<ClusterMap>, EditError> {
        loop {
            match self.ask(Request::EditMap(edit.clone())).await {
                Some(Response::Map(map)) => return Ok(map),
                Some(Response::EditRefused(error)) => return Err(error),
                None | Some(Response::Reply(Reply::Rejected(Rejection::Busy))) => {
                    self.sim.sleep(self.random.millis(1..=100)).await;
                    self.node = self.random.pick(&self.sim.nodes());
                }
                Some(response) => panic!("{edit:?} was answered with {response:?}"),
            }
        }
    }

    /// The statuses of the nodes that answer one node in time, which is how a server tells who is up.
    pub async fn statuses(&mut self) -> Vec<Status> {
        let (sim, gateway) = (self.sim, self.random.pick(&self.sim.nodes()));
        let ask = |node| sim.ask(gateway, Request::PeerStatus(node), STATUS_TIMEOUT);
        let responses = join_all(sim.map().node_ids().map(ask)).await;
        let status = |response| match response {
            Some(Response::Status(status)) => Some(*status),
            _ => None,
        };
        responses.into_iter().filter_map(status).collect()
    }

    async fn put_program(&mut self, code: &Release) {
        let modules = code.modules.iter().map(|module| module.bytes().clone()).collect();
        match self.ask(Request::PutProgram { manifest: code.manifest.clone(), modules }).await {
            // A node that was added just before the metadata group was lost never stores one.
            None if self.sim.map().node(self.node).is_none() => {
                self.node = self.random.pick(&self.sim.nodes())
            }
            None | Some(Response::ProgramStored { has_main: true, .. }) => {}
            Some(response) => panic!("a good program was answered with {response:?}"),
        }
    }

    async fn ask(&mut self, request: Request) -> Option<Response> {
        let timeout = if self.random.percent(15) { 1..=300 } else { 300..=8000 };
        let timeout = self.random.millis(timeout) / self.sim.scenario.haste;
        let response = self.sim.ask(self.node, request, timeout).await;
        response.filter(|response| !matches!(response, Response::DiskFull | Response::DiskHung))
    }
}
