//! Reads held launches from their homes, and their agents' states from their places.

use waypoint_api::{self as api, Problem};
use waypoint_place::{
    Address, Detail, HeldCursor, HeldLaunch, HeldPage, HeldState, HoldCommand, HoldReply, Labels,
    LaunchKey, PlaceId, Reply, Selection,
};

use super::agent_ids::AgentIds;
use super::gateway::{Call, unexpected};
use super::outcomes;

impl Call {
    pub async fn ask_about_holds(
        &self,
        place: PlaceId,
        command: HoldCommand,
    ) -> Result<HoldReply, Problem> {
        match self.ask(place, command.into()).await? {
            Reply::Hold(reply) => Ok(*reply),
            _ => Err(unexpected()),
        }
    }

    pub async fn held_page(
        &self,
        home: PlaceId,
        selection: Selection,
        from: HeldCursor,
        detail: Detail,
    ) -> Result<HeldPage, Problem> {
        match self.ask_about_holds(home, HoldCommand::List { selection, from, detail }).await? {
            HoldReply::Page(page) => Ok(page),
            _ => Err(unexpected()),
        }
    }

    /// A page with the reports on each launch's agents, and the labels of each launch.
    pub async fn reports_on_holds(
        &self,
        home: PlaceId,
        selection: Selection,
        from: HeldCursor,
    ) -> Result<(HeldPage, Vec<Labels>), Problem> {
        if !self.is_finalized() {
            let page =
                self.held_page(home, selection.clone(), from.clone(), Detail::Reports).await?;
            // The reply may have brought a newer map.
            if !self.is_finalized() {
                let labels = vec![Labels::default(); page.launches.len()];
                return Ok((page, labels));
            }
        }
        match self.ask_about_holds(home, HoldCommand::ListLabelled { selection, from }).await? {
            HoldReply::LabelledPage(page, labels) => Ok((page, labels)),
            _ => Err(unexpected()),
        }
    }

    pub async fn held_launch(
        &self,
        home: PlaceId,
        launch: &LaunchKey,
    ) -> Result<Option<(HeldLaunch, Labels)>, Problem> {
        let (mut page, mut labels) =
            self.reports_on_holds(home, launch.clone().into(), HeldCursor::default()).await?;
        Ok(page.launches.pop().zip(labels.pop()))
    }

    /// The line that stands for a held launch among the results.
    pub fn publish_held(&self, launch: &HeldLaunch, labels: &Labels) -> api::Outcome {
        let ids = AgentIds::among(launch.agents.iter().map(|it| it.hold.report.agent));
        self.publish_held_with(launch, labels, &ids)
    }

    pub fn publish_held_with(
        &self,
        launch: &HeldLaunch,
        labels: &Labels,
        ids: &AgentIds,
    ) -> api::Outcome {
        let directory = self.directory();
        let reports =
            launch.agents.iter().map(|it| outcomes::report(&directory, ids, &it.hold.report));
        let held =
            api::Outcome::held(launch.id.to_string(), reports, api::Lines::of(&launch.output));
        api::Outcome { labels: labels.to_map(), ..held }
    }

    pub async fn part_of_held_state(
        &self,
        launch: &LaunchKey,
        address: Address,
        from: u64,
    ) -> Result<Option<HeldState>, Problem> {
        let command = HoldCommand::State { launch: launch.clone(), address, from };
        match self.ask_about_holds(address.place, command).await? {
            HoldReply::State(part) => Ok(part),
            _ => Err(unexpected()),
        }
    }

    /// The whole state of a held machine at its last wait, unless it is no longer held.
    pub async fn held_state(
        &self,
        launch: &LaunchKey,
        address: Address,
    ) -> Result<Option<HeldState>, Problem> {
        let mut bytes = Vec::new();
        loop {
            let part = self.part_of_held_state(launch, address, bytes.len() as u64).await?;
            let Some(mut part) = part else { return Ok(None) };
            bytes.extend_from_slice(&part.saved.bytes);
            if part.bytes_left == 0 {
                part.saved.bytes = bytes.into();
                return Ok(Some(part));
            }
        }
    }
}
