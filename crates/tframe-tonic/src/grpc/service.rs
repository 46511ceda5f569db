//! Calling the application's service, whose errors and panics fail only their RPC.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::{Request, Response};
use tonic::Status;
use tonic::body::Body;
use tower_service::Service;

use crate::StreamError;

pub type BoxError = Box<dyn std::error::Error + Send + Sync>;
pub type ServiceResult = Result<Response<Body>, ServiceError>;

/// Why a service has no response.
pub enum ServiceError {
    /// It has not been called, and another replica may take the RPC.
    Refused(StreamError),
    Failed(Status),
}

impl From<ServiceError> for Response<Body> {
    fn from(error: ServiceError) -> Self {
        match error {
            ServiceError::Refused(error) => Status::from(error).into_http(),
            ServiceError::Failed(status) => status.into_http(),
        }
    }
}

fn catch_panic<T>(
    poll: impl FnOnce() -> Poll<Result<T, ServiceError>>,
) -> Poll<Result<T, ServiceError>> {
    let report_panic = |_| {
        Poll::Ready(Err(ServiceError::Failed(Status::internal(
            "the handler panicked",
        ))))
    };
    catch_unwind(AssertUnwindSafe(poll)).unwrap_or_else(report_panic)
}

fn convert_readiness_error(error: impl Into<BoxError>) -> ServiceError {
    let error = error.into();
    match error.downcast_ref() {
        Some(&refusal @ StreamError::BackendUnreachable) => ServiceError::Refused(refusal),
        _ => ServiceError::Failed(Status::from_error(error)),
    }
}

pub async fn wait_until_ready(
    service: &mut impl Service<Request<Body>, Error: Into<BoxError>>,
) -> Result<(), ServiceError> {
    poll_fn(|context| catch_panic(|| service.poll_ready(context).map_err(convert_readiness_error)))
        .await
}

/// Waits until a service is ready, and then for its response.
#[pin_project::pin_project(project = StateProjection)]
pub enum ServiceCall<S: Service<Request<Body>>> {
    Waiting(S, Option<Request<Body>>),
    Called(#[pin] S::Future),
}

impl<S, B> Future for ServiceCall<S>
where
    S: Service<Request<Body>, Response = Response<B>, Error: Into<BoxError>>,
    B: http_body::Body<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    type Output = ServiceResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<ServiceResult> {
        catch_panic(|| {
            loop {
                match self.as_mut().project() {
                    StateProjection::Called(future) => {
                        return (future.poll(context))
                            .map_ok(|response| response.map(Body::new))
                            .map_err(|error| {
                                ServiceError::Failed(Status::from_error(error.into()))
                            });
                    }
                    StateProjection::Waiting(service, request) => {
                        ready!(service.poll_ready(context)).map_err(convert_readiness_error)?;
                        let future = service.call(request.take().expect("the request is unused"));
                        self.set(Self::Called(future));
                    }
                }
            }
        })
    }
}
