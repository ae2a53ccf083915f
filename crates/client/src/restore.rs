//! Loading a backup into a restored cluster. Each place says which piece it wants next, so a load that was
//! interrupted goes on where it stopped.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures_util::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use tokio::time::sleep;
use waypoint_config::{Backup, Part};
use waypoint_machine::Module;
use waypoint_place::PlaceId;

use crate::api::{Code, Loaded};
use crate::backup::{Copied, Tally, on_a_thread};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Error, Program, Result};

const PLACES_AT_ONCE: usize = 8;

impl Client {
    pub(crate) async fn load_backup(
        &self,
        backup: &Backup,
        report: &(dyn Fn(Copied) + Sync),
    ) -> Result<()> {
        let places: Vec<PlaceId> = backup.map().directory().living().collect();
        let mut needed_at: HashMap<String, Vec<PlaceId>> = HashMap::new();
        for place in &places {
            for program in backup.file(Part::Place(place.0))?.programs {
                needed_at.entry(program).or_default().push(*place);
            }
        }
        for (hash, places) in needed_at {
            let modules = split_modules(backup.file(Part::Program(&hash))?.read_all()?.into());
            let unreadable = || Error::Directory(format!("the program {hash} cannot be read"));
            let program = self.put_program(&modules.ok_or_else(unreadable)?).await?;
            let give = |place| self.load_program(place, &program);
            stream::iter(places).map(Ok).try_for_each_concurrent(PLACES_AT_ONCE, give).await?;
        }
        let tally = Tally::new(backup.map(), report);
        let load = |place| self.load_state(place, backup, &tally);
        stream::iter(places).map(Ok).try_for_each_concurrent(PLACES_AT_ONCE, load).await?;
        self.tell(Route::anywhere(), Request::new(Method::POST, &["restore", "finish"])).await
    }

    async fn load_program(&self, place: PlaceId, program: &Program) -> Result<()> {
        let (directory, mut route) = (self.directory(), Route::to(place));
        let path = ["restore", "places", directory.name(place), "programs", program.hash()];
        let request = Request::new(Method::PUT, &path);
        loop {
            let node = route.pick(self);
            let trying = async {
                program.make_known_at(self, node, route.timeout()).await?;
                self.nodes.send(node, &request, route.timeout()).await?.whole::<Loaded>().await
            };
            let Err(reason) = trying.await else { return Ok(()) };
            if reason.code() == Some(Code::UnknownProgram) {
                program.note_unknown_at(node).await;
            }
            sleep(route.handle_failure(self, node, reason)?).await;
        }
    }

    async fn load_state(&self, place: PlaceId, backup: &Backup, tally: &Tally<'_>) -> Result<()> {
        let file = Arc::new(backup.file(Part::Place(place.0))?);
        let (directory, mut route) = (self.directory(), Route::to(place).for_a_large_answer());
        let mut next = Some(0);
        while let Some(offset) = next {
            let file = file.clone();
            let (piece, checksum) = on_a_thread(move || file.read_piece(offset)).await?;
            let mut request =
                Request::new(Method::PUT, &["restore", "places", directory.name(place)]);
            request.path += &format!("?offset={offset}&checksum={checksum}");
            request.body = piece.into();
            Loaded { next } = self.call(&mut route, &request).await?;
            tally.add(usize::from(next.is_none()), request.body.len());
        }
        Ok(())
    }

    /// Lets the agents of a restored cluster run.
    pub async fn resume(&self) -> Result<()> {
        self.tell(Route::anywhere(), Request::new(Method::POST, &["restore", "resume"])).await
    }
}

fn split_modules(mut bytes: Bytes) -> Option<Vec<Module>> {
    let mut modules = Vec::new();
    while !bytes.is_empty() {
        let length = bytes.try_get_u64_le().ok()?;
        let module = (length <= bytes.len() as u64).then(|| bytes.split_to(length as usize))?;
        modules.push(Module::from_bytes(module).ok()?);
    }
    Some(modules)
}
