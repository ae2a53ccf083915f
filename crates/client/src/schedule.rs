//! Calls that set, change and look at schedules.

use hyper::Method;

use crate::api::{BatchName, Schedule, Schedules, SetSchedule, check_name};
use crate::request::{Request, Response};
use crate::route::Route;
use crate::{Client, Program, Result};

impl Client {
    /// Stores the program in the cluster. `settings.program` is not read.
    pub async fn set_schedule(
        &self,
        name: &str,
        program: &Program,
        settings: SetSchedule,
    ) -> Result<()> {
        let settings = SetSchedule { program: program.hash().to_owned(), ..settings };
        let request = change(Method::PUT, name, &[])?.with(&settings);
        let read = Response::whole::<serde::de::IgnoredAny>;
        self.call_with_program(&request, Some(program), read).await.map(drop)
    }

    /// Lists all schedules, ordered by name.
    pub async fn schedules(&self) -> Result<Vec<Schedule>> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let request = Request::new(Method::GET, &["schedules"]).with_parameter("after", after);
            let page: Schedules = self.call_unless_down(Route::anywhere(), &request).await?;
            all.extend(page.schedules);
            after = page.next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    /// Its `next` has `count` times after `from`, which is in RFC 3339.
    pub async fn schedule(
        &self,
        name: &str,
        from: Option<&str>,
        count: Option<usize>,
    ) -> Result<Schedule> {
        let request = about(Method::GET, name, &[])?.with_parameter("from", from);
        self.call_unless_down(Route::anywhere(), &request.with_parameter("count", count)).await
    }

    pub async fn pause_schedule(&self, name: &str) -> Result<()> {
        self.tell(Route::anywhere(), change(Method::POST, name, &["pause"])?).await
    }

    pub async fn resume_schedule(&self, name: &str) -> Result<()> {
        self.tell(Route::anywhere(), change(Method::POST, name, &["resume"])?).await
    }

    pub async fn delete_schedule(&self, name: &str) -> Result<()> {
        self.tell(Route::anywhere(), change(Method::DELETE, name, &[])?).await
    }

    /// Makes a tick now, or for a time in RFC 3339. Returns the name of its batch, once that exists.
    pub async fn run_schedule(&self, name: &str, at: Option<&str>) -> Result<String> {
        let request = change(Method::POST, name, &["run"])?.with_parameter("at", at);
        Ok(self.call::<BatchName>(&mut Route::anywhere(), &request).await?.name)
    }
}

fn about(method: Method, name: &str, action: &[&str]) -> Result<Request> {
    check_name("a schedule's name", name)?;
    Ok(Request::new(method, &[&["schedules", name], action].concat()))
}

fn change(method: Method, name: &str, action: &[&str]) -> Result<Request> {
    Ok(about(method, name, action)?.with_parameter("once", Some(fastrand::u64(..))))
}
