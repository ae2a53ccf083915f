//! Binding names to resources outside the cluster.

use hyper::Method;

use crate::api::{Binding, BoundResources, Divergence, Session, check_name};
use crate::request::Request;
use crate::route::Route;
use crate::{Client, Result};

impl Client {
    /// Returns once the binding is durable. With `check`, a node of the place first tries to use the resource.
    pub async fn bind(
        &self,
        place: &str,
        name: &str,
        binding: &Binding,
        check: bool,
    ) -> Result<()> {
        check_name("a resource's name", name)?;
        let mut request = Request::new(Method::PUT, &["places", place, "resources", name]);
        request.path += if check { "" } else { "?check=false" };
        self.tell_in_order(place, request.with(binding)).await
    }

    pub async fn unbind(&self, place: &str, name: &str) -> Result<()> {
        check_name("a resource's name", name)?;
        let request = Request::new(Method::DELETE, &["places", place, "resources", name]);
        self.tell_in_order(place, request).await
    }

    /// A try that was given up may still arrive. Its session keeps it from replacing a later request.
    async fn tell_in_order(&self, place: &str, request: Request) -> Result<()> {
        let (route, session) = self.open_session_at(place).await?;
        self.tell(
            route.for_a_change(),
            Request { header: Some((crate::api::SESSION_HEADER, session.to_string())), ..request },
        )
        .await
    }

    async fn open_session_at(&self, place: &str) -> Result<(Route, u64)> {
        let mut route = Route::to(self.find_place(place).await?);
        let opening = Request::new(Method::POST, &["places", place, "sessions"]);
        let Session { session, .. } = self.call(&mut route, &opening).await?;
        Ok((route, session))
    }

    /// Accepts a database that differs from what its place has recorded, and returns how it does.
    pub async fn resume_resource(&self, place: &str, name: &str) -> Result<Divergence> {
        check_name("a resource's name", name)?;
        let (mut route, session) = self.open_session_at(place).await?;
        let mut request =
            Request::new(Method::POST, &["places", place, "resources", name, "resume"]);
        request.path += &format!("?session={session}");
        self.call(&mut route, &request).await
    }

    /// The answer has an `error` if some places did not answer.
    pub async fn resources(&self) -> Result<BoundResources> {
        self.call_unless_down(Route::anywhere(), &Request::new(Method::GET, &["resources"])).await
    }
}
