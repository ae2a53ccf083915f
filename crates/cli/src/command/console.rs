//! `waypoint console`: prints a link that opens the web console, signed in.

use crate::connection::ClusterOption;
use crate::error::Error;
use crate::output;

pub fn run(named: &ClusterOption) -> Result<(), Error> {
    named.with_client(async |client| {
        let none = "no node answers, so there is no console; `waypoint cluster up DIR` starts them";
        let link = client.console_link().await?.ok_or_else(|| Error::Work(none.to_owned()))?;
        output::write(&format!("{link}\n"))?;
        output::note(
            "This link signs you in once, within ten minutes. To share a page, copy its address once it is open.",
        );
        if link.starts_with("https:") {
            output::note("The browser must trust the cluster's credentials/ca.pem.");
        }
        Ok(())
    })
}
