//! An outside client that takes tickets at one place, among its agents, and reads the counter.

use waypoint_machine::{Answer, TableOperation};
use waypoint_place::{Command, Once, PlaceId, Read, Reply};

use super::{Client, Ledger};
use crate::check::Checked;
use crate::sim::Sim;

/// Every step that changes one of these counters changes both, so they must always be equal.
const COUNTERS: [&str; 2] = ["ticket", "twin"];

pub async fn table_client(sim: &Sim, ledger: &Ledger) -> Checked {
    let mut client = Client::new(sim);
    let place = client.random.pick(&sim.places());
    let pause_max_ms = client.random.scale(100..=2000);
    let session = match client.command(place, Command::OpenSession).await {
        Reply::Session(session) => session,
        reply => return Err(format!("a session was answered with {reply:?}")),
    };
    let mut once = Once { session, number: 0 };
    while sim.is_stormy() {
        sim.sleep(client.random.millis(5..=pause_max_ms) / sim.scenario.haste).await;
        if client.random.percent(50) {
            once.number += 1;
            take_ticket(&mut client, ledger, place, once).await?;
            sim.reach("client: wrote to a table");
        } else {
            // A new client may go to a node that is cut off, and believes that it still leads.
            read_counter(&mut Client::new(sim), ledger, place).await?;
        }
    }
    Ok(())
}

async fn take_ticket(
    client: &mut Client<'_>,
    ledger: &Ledger,
    place: PlaceId,
    once: Once,
) -> Checked {
    let highest_seen = ledger.tickets(place).highest_seen();
    let add = |key: &str| TableOperation::Add { key: key.to_owned(), amount: "1".to_owned() };
    let ticket = use_counters(client, place, add, Some(once)).await?;
    ledger.tickets(place).taken(ticket, highest_seen, &format!("{once:?}"))
}

pub async fn read_counter(client: &mut Client<'_>, ledger: &Ledger, place: PlaceId) -> Checked {
    let highest_seen = ledger.tickets(place).highest_seen();
    let get = |key: &str| TableOperation::Get { key: key.to_owned() };
    let ticket = use_counters(client, place, get, None).await?;
    ledger.tickets(place).read(ticket, highest_seen)
}

async fn use_counters(
    client: &mut Client<'_>,
    place: PlaceId,
    operation: impl Fn(&str) -> TableOperation,
    once: Option<Once>,
) -> Result<u64, String> {
    let operations = COUNTERS.map(operation).to_vec();
    let name = "counters".into();
    let command = match once {
        Some(_) => Command::Table { name, operations, once },
        None => {
            Command::Read { read: Box::new(Read::Table { name, operations }), bytes_max: u64::MAX }
        }
    };
    let reply = client.command(place, command).await;
    let ticket = match &reply {
        Reply::Answers(answers) => match &answers[..] {
            [Answer::Missing, Answer::Missing] => Some(0),
            [Answer::Json(ticket), Answer::Json(twin)] if ticket == twin => ticket.parse().ok(),
            _ => None,
        },
        _ => None,
    };
    ticket.ok_or_else(|| format!("the counters of {place:?} are {reply:?}"))
}
