//! The night's tables. It writes to no others, so it can share a cluster with real data.

use waypoint_client::{Client, api};

use crate::Error;

pub(crate) const INVENTORY: &str = "waypoint_night";
pub(crate) const STOCK: &str = "waypoint_night_stock";
pub(crate) const TALLIES: &str = "waypoint_night_tallies";

/// An agent's source, changed to use the night's tables.
pub fn with_own_tables(source: &str) -> String {
    let tables = [("inventory", INVENTORY), ("stock", STOCK), ("tallies", TALLIES)];
    tables.iter().fold(source.to_owned(), |source, (theirs, own)| {
        source.replace(&format!("rebind(\"{theirs}\""), &format!("rebind(\"{own}\""))
    })
}

pub(crate) async fn create(client: &Client, table: &str) -> Result<(), Error> {
    match client.create_table(table).await {
        // An owner can use a table that the operator has made.
        Err(error) if error.code() == Some(api::Code::Forbidden) => Ok(()),
        created => Ok(created?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;

    #[test]
    fn no_agent_of_the_night_names_another_table() {
        for source in [AGENT_SOURCE, TALKER_SOURCE, WORKER_SOURCE, ERRAND_SOURCE, SLEEPER_SOURCE] {
            let source = with_own_tables(source);
            assert!(source.split("rebind(").skip(1).all(|it| it.starts_with("\"waypoint_night")));
        }
    }
}
