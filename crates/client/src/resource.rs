//! Binding names to resources outside the cluster.

use hyper::Method;

use crate::api::{Binding, BoundResources, check_name};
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
        self.tell(Route::to(self.find_place(place).await?), request.with(binding)).await
    }

    pub async fn unbind(&self, place: &str, name: &str) -> Result<()> {
        check_name("a resource's name", name)?;
        let request = Request::new(Method::DELETE, &["places", place, "resources", name]);
        self.tell(Route::to(self.find_place(place).await?), request).await
    }

    /// The answer has an `error` if some places did not answer.
    pub async fn resources(&self) -> Result<BoundResources> {
        self.call_unless_down(Route::anywhere(), &Request::new(Method::GET, &["resources"])).await
    }
}
