//! The simulated clients, which launch agents, read results, use tables and operate the cluster.
//! They talk to nodes only by requests, and record the answers in a [`Ledger`].

mod approver;
mod audit;
pub mod backups;
mod batches;
mod client;
mod founder;
mod inspector;
mod loss_operator;
mod membership_operator;
pub mod mender;
mod operators;
mod owner;
mod retirer;
mod table_client;

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waypoint_place::{LaunchKey, Name, Outcome, PlaceId};

pub use self::approver::approve_launches;
pub use self::audit::audit;
pub use self::backups::back_up_and_restore;
pub use self::batches::run_batches;
pub use self::client::Client;
pub use self::founder::found;
pub use self::inspector::inspect_throughout;
pub use self::membership_operator::change_members;
pub use self::owner::{draw_orders, own};
pub use self::retirer::retire_places;
pub use self::table_client::table_client;
use crate::check::tickets::Tickets;
use crate::check::{Checked, require};
use crate::scenario::ROOMY;
use crate::sim::Sim;

/// Everything that any client has been told.
pub struct Ledger {
    tickets: Vec<RefCell<Tickets>>,
    outcomes: RefCell<BTreeMap<Name, Arc<Outcome>>>,
    /// The launches whose homes may be lost, each with whether its outcome was read before the loss.
    at_risk: RefCell<BTreeMap<LaunchKey, (PlaceId, bool)>>,
    has_cancelled_batch: Cell<bool>,
    acknowledged: RefCell<BTreeSet<LaunchKey>>,
    /// The launches whose agents may be lost, each with how many children it has.
    castaways: RefCell<BTreeMap<Name, usize>>,
    /// The launches that were never acknowledged, because their registrars had been lost.
    refused: RefCell<BTreeSet<Name>>,
}

impl Ledger {
    pub fn new(sim: &Sim) -> Ledger {
        Ledger {
            tickets: sim.places().iter().map(|_| RefCell::default()).collect(),
            outcomes: RefCell::default(),
            at_risk: RefCell::default(),
            has_cancelled_batch: Cell::new(false),
            acknowledged: RefCell::default(),
            castaways: RefCell::default(),
            refused: RefCell::default(),
        }
    }

    fn tickets(&self, place: PlaceId) -> RefMut<'_, Tickets> {
        self.tickets[place.0 as usize].borrow_mut()
    }

    /// A launch has one outcome, whoever asks and whenever.
    fn note_outcome(&self, outcome: &Arc<Outcome>) -> Checked {
        let mut outcomes = self.outcomes.borrow_mut();
        let first = outcomes.entry(outcome.id.clone()).or_insert_with(|| outcome.clone());
        require!(first == outcome, "a launch has two outcomes: {first:?} and {outcome:?}");
        Ok(())
    }
}

/// Raises a place's capacity, only once, because no change that was abandoned during the faults may
/// undo this one. The function then waits for ever, so that it can be raced against the work.
pub async fn reopen(sim: &Sim, place: PlaceId) {
    Client::new(sim).set_capacity(place, ROOMY).await;
    std::future::pending().await
}
