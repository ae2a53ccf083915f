//! Reading whole tables.
//!
//! A place's rows come from one snapshot, and a dump that breaks off begins again from a new one. So no row of a place
//! is given until all have arrived. Meanwhile they wait in a temporary file, unless they are few.

use std::future::ready;
use std::io::{self, BufRead, BufReader, Seek, Write};

use futures_util::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use hyper::Method;
use tempfile::SpooledTempFile;

use crate::api::{Code, Json, Problem, Row, RowPage, check_name};
use crate::due_queue::produce;
use crate::request::{Request, Response, RetryReason};
use crate::route::Route;
use crate::table::no_answer;
use crate::{Client, Error, Result};

const PLACES_AT_ONCE: usize = 8;
const IN_MEMORY_BYTES_MAX: usize = 8 << 20;

impl Client {
    /// Streams a table's rows, place by place and in key order. Each place's rows come from one
    /// snapshot, so they are consistent with each other.
    pub fn dump(&self, table: &str, place: Option<&str>) -> BoxStream<'static, Result<Row>> {
        let (client, table) = (self.clone(), table.to_owned());
        let mut dumps = match place {
            Some(place) => stream::once(client.fetch_rows(place.to_owned(), table)).boxed(),
            None => stream::once(client.fetch_everywhere(table)).try_flatten().boxed(),
        };
        produce(|outlet| async move {
            while let Some((place, pages)) = dumps.try_next().await? {
                for page in BufReader::with_capacity(1 << 18, pages).split(b'\n') {
                    let pairs = Json::pairs_in(&page.map_err(no_room)?).map_err(|_| no_answer())?;
                    let row = |(key, value)| Row { place: place.clone(), key, value };
                    let _ = outlet.send(Ok(pairs.into_iter().map(row).collect())).await;
                }
            }
            Ok(())
        })
    }

    /// A place that retires during the dump is skipped.
    async fn fetch_everywhere(
        self,
        table: String,
    ) -> Result<impl Stream<Item = Result<(String, SpooledTempFile)>>> {
        let directory = self.current_directory().await?;
        let places =
            Vec::from_iter(directory.inhabitable().map(|place| directory.name(place).to_owned()));
        // Each has a task, so that it goes on while a slow caller takes an earlier place's rows.
        let fetch = move |place| {
            let mut task = tokio::task::JoinSet::new();
            task.spawn(self.clone().fetch_rows(place, table.clone()));
            task.join_all()
        };
        let dumps = stream::iter(places).map(fetch).buffered(PLACES_AT_ONCE).flat_map(stream::iter);
        Ok(dumps.filter(|dump| {
            ready(dump.as_ref().err().and_then(Error::code) != Some(Code::PlaceRetired))
        }))
    }

    /// Returns the place, and a line for each page of its rows.
    async fn fetch_rows(self, place: String, table: String) -> Result<(String, SpooledTempFile)> {
        check_name("a table's name", &table)?;
        let mut route = Route::to(self.find_place(&place).await?);
        let request = Request::new(Method::GET, &["places", &place, "dumps", &table]);
        Ok((place, self.call_and_read(&mut route, &request, read_pages).await?))
    }
}

async fn read_pages(mut response: Response) -> std::result::Result<SpooledTempFile, RetryReason> {
    let unwritable = |error| RetryReason::Refused(no_room(error));
    let (mut pages, mut is_finished) = (SpooledTempFile::new(IN_MEMORY_BYTES_MAX), false);
    loop {
        let lines: Vec<RowPage> = response.lines().await?;
        if lines.is_empty() {
            pages.rewind().map_err(unwritable)?;
            return if is_finished { Ok(pages) } else { Err(RetryReason::cut_short()) };
        }
        for RowPage { rows, finished, error } in lines {
            error.map_or(Ok(()), |problem| Err(RetryReason::Refused(problem)))?;
            rows.map_or(Ok(()), |rows| writeln!(pages, "{rows}")).map_err(unwritable)?;
            is_finished = finished;
        }
    }
}

fn no_room(error: io::Error) -> Problem {
    Problem {
        code: Code::Internal,
        message: format!("cannot keep a place's rows in a temporary file: {error}"),
        remedy: "set TMPDIR to a directory that has room for them".to_owned(),
    }
}
