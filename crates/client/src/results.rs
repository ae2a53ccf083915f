//! Reading a batch's outcomes, each exactly once.
//!
//! Outcomes are stored at the launches' homes. The client keeps a cursor for each home, and has one
//! long request open at each node for all the homes that are there. A cursor advances only when its
//! outcomes are handed to the caller. So if a request fails, the next one reads exactly the
//! outcomes that the caller has not received.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::stream::BoxStream;
use hyper::Method;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;
use waypoint_map::NodeId;
use waypoint_place::PlaceId;

use crate::api::{
    Code, Cursors, ITEMS_MAX, LauncherWatch, Losses, Outcome, Page, Problem, Read, Until,
    check_name,
};
use crate::due_queue::{DuePlaces, DueQueue, Outlet, produce};
use crate::homes::Homes;
use crate::launcher::BatchLaunchers;
use crate::request::{Request, RetryReason};
use crate::{Client, Result};

/// The pause is long because requests are long-lived, and homes that failed together should share
/// the next request.
const GATHER_PAUSE: Duration = Duration::from_millis(100);
/// How long to wait before following a batch that may still get launches. Usually no launcher is
/// sending, and learning that first saves a request to every node.
const FOLLOW_AFTER: Duration = Duration::from_millis(50);
/// Pages that have been read, and wait for the caller.
const PAGES_WAITING_MAX: usize = 16;

enum News {
    Page(PlaceId, Page),
    RetryReason(PlaceId, NodeId, RetryReason),
}

struct Reader {
    client: Client,
    batch: String,
    cursors: Cursors,
    has_launches: bool,
    losses: Losses,
    outlet: Outlet<Outcome>,
}

/// One request, and the homes that it is still reading.
struct PageRequest {
    client: Client,
    node: NodeId,
    homes: BTreeSet<PlaceId>,
    news: mpsc::Sender<News>,
}

impl Client {
    /// Streams a batch's outcomes. With `wait`, the stream ends once no launcher is sending to
    /// the batch, and every launch that was acknowledged by then has ended. It fails if there is no
    /// such batch, and at the end if a launcher has not finished.
    pub fn results(&self, batch: &str, wait: bool) -> BoxStream<'static, Result<Outcome>> {
        produce(|outlet| {
            let mut reader = Reader::new(self, batch, outlet);
            async move { reader.read_batch(wait).await }
        })
    }

    /// Keeps following until `launching` has completed, and then until every launch has ended.
    pub fn results_while(
        &self,
        batch: &str,
        launching: impl Future<Output = ()> + Send + 'static,
    ) -> BoxStream<'static, Result<Outcome>> {
        produce(|outlet| {
            let mut reader = Reader::new(self, batch, outlet);
            async move {
                tokio::select! {
                    stopped = reader.read(Until::Closed) => stopped?,
                    () = launching => {}
                }
                reader.read(Until::Ended).await?;
                reader.report_losses(true)
            }
        })
    }
}

impl Reader {
    fn new(client: &Client, batch: &str, outlet: Outlet<Outcome>) -> Reader {
        Reader {
            client: client.clone(),
            batch: batch.to_owned(),
            cursors: Cursors::default(),
            has_launches: false,
            losses: Losses::default(),
            outlet,
        }
    }

    async fn read_batch(&mut self, wait: bool) -> Result<()> {
        check_name("a batch's name", &self.batch)?;
        let launchers = BatchLaunchers { client: self.client.clone(), batch: self.batch.clone() };
        let mut watch = LauncherWatch::new(launchers);
        if wait {
            self.read_until_launchers_end(&mut watch).await?;
            if !self.has_launches && !watch.launchers().has_any {
                watch.until_batch_may_exist().await?;
                self.read_until_launchers_end(&mut watch).await?;
            }
        } else {
            self.read(Until::Now).await?;
            if !self.has_launches {
                watch.poll().await?;
            }
        }
        // This comes first, because the report of a loss says that no other outcome is missing.
        if wait {
            watch.launchers().check_all_finished(&self.batch)?;
        }
        self.report_losses(watch.launchers().has_any)?;
        match self.has_launches || watch.launchers().has_any {
            true => Ok(()),
            false => Err(Problem::no_such_batch(&self.batch).into()),
        }
    }

    async fn read_until_launchers_end(
        &mut self,
        watch: &mut LauncherWatch<BatchLaunchers>,
    ) -> Result<()> {
        loop {
            let following = async {
                sleep(FOLLOW_AFTER).await;
                self.read(Until::Closed).await
            };
            tokio::select! {
                stopped = following => stopped?,
                ended = watch.until_none_sends() => ended?,
            }
            self.read(Until::Ended).await?;
            if !watch.may_have_more().await? {
                return Ok(());
            }
        }
    }

    /// Reads from every home. Dropping the future ends its requests, and leaves the cursors
    /// correct.
    async fn read(&mut self, until: Until) -> Result<()> {
        check_name("a batch's name", &self.batch)?;
        let mut due_queue = DueQueue::new(&self.client, GATHER_PAUSE);
        let (news, mut inbox) = mpsc::channel(PAGES_WAITING_MAX);
        let mut page_requests = JoinSet::new();
        let mut homes = Homes::new(&self.client, &self.batch, until);
        loop {
            tokio::select! {
                more = homes.more() => match more? {
                    Some(new) => new.into_iter().for_each(|home| due_queue.add(home)),
                    None => return Ok(()),
                },
                due_by_node = due_queue.next() => {
                    while page_requests.try_join_next().is_some() {}
                    for (node, due_places) in due_by_node {
                        self.page_request(node, due_places, until, &news, &mut page_requests);
                    }
                }
                Some(news) = inbox.recv() => match news {
                    News::RetryReason(home, node, retry_reason) => due_queue.add_again(home, node, retry_reason)?,
                    News::Page(home, mut page) => {
                        self.has_launches |= page.shows_launches();
                        self.losses.note(&mut page);
                        due_queue.succeed(home);
                        if page.finished {
                            homes.finish(home);
                        }
                        self.deliver(page).await;
                    }
                },
            }
        }
    }

    fn report_losses(&self, has_launchers: bool) -> Result<()> {
        self.losses
            .problem(&self.batch, has_launchers)
            .map_or(Ok(()), |problem| Err(problem.into()))
    }

    fn page_request(
        &self,
        node: NodeId,
        due_places: DuePlaces,
        until: Until,
        news: &mpsc::Sender<News>,
        page_requests: &mut JoinSet<()>,
    ) {
        let cursor = |home: &PlaceId| self.cursors.of(self.client.directory().name(*home));
        for homes in due_places.homes.chunks(ITEMS_MAX) {
            let request = Request::new(Method::POST, &["batches", &self.batch, "pages"])
                .with(&Read { cursors: homes.iter().map(cursor).collect(), until });
            let homes = homes.iter().copied().collect();
            let page_request =
                PageRequest { client: self.client.clone(), node, homes, news: news.clone() };
            page_requests.spawn(page_request.run(request, due_places.timeout));
        }
    }

    async fn deliver(&mut self, page: Page) {
        // There must be no `await` between advancing the cursor and sending the outcomes that it
        // passed.
        if page.outcomes.len() + page.held.len() > 0
            && let Ok(room) = self.outlet.reserve().await
        {
            room.send(Ok(self.cursors.advance(page)));
        }
    }
}

impl PageRequest {
    /// Runs the request. The last message for each home is a finished page or a failed attempt.
    async fn run(mut self, request: Request, timeout: Duration) {
        let retry_reason =
            self.relay(request, timeout).await.err().unwrap_or_else(RetryReason::cut_short);
        for home in self.homes {
            let _ = self.news.send(News::RetryReason(home, self.node, retry_reason.clone())).await;
        }
    }

    async fn relay(
        &mut self,
        request: Request,
        timeout: Duration,
    ) -> std::result::Result<(), RetryReason> {
        let mut response = self.client.nodes.send(self.node, &request, timeout).await?;
        loop {
            let pages: Vec<Page> = response.lines().await?;
            if pages.is_empty() {
                return Ok(());
            }
            for page in pages {
                let news = self.interpret(page)?;
                let _ = self.news.send(news).await;
            }
        }
    }

    fn interpret(&mut self, mut page: Page) -> std::result::Result<News, RetryReason> {
        let home = self
            .client
            .directory()
            .find_place_or_registry(&page.home)
            .filter(|home| self.homes.contains(home));
        let home = home.ok_or_else(|| RetryReason::nonsense("a page that was not asked for"))?;
        if page.finished || page.error.is_some() {
            self.homes.remove(&home);
        }
        Ok(match page.error.take_if(|problem| problem.code != Code::PlaceLost) {
            Some(problem) => News::RetryReason(home, self.node, RetryReason::Refused(problem)),
            None => News::Page(home, page),
        })
    }
}
