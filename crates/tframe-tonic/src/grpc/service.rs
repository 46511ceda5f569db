//! Calling the application's service, whose errors and panics fail only their RPC.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::{Request, Response};
use tokio::time::Instant;
use tonic::Status;
use tonic::body::Body;
use tower_service::Service;

use super::timeout::set_timeout;
use crate::StreamError;
use crate::backlog::BacklogEntry;

pub type BoxError = Box<dyn std::error::Error + Send + Sync>;
pub type ServiceResult = Result<Response<Body>, ServiceError>;

/// Why a service has no response.
pub enum ServiceError {
    /// No handler has run, and another replica may take the RPC.
    Refused(StreamError),
    Failed(Status),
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

/// `refusal` is the error by which the service may refuse the RPC in this step.
fn convert_error(error: impl Into<BoxError>, refusal: StreamError) -> ServiceError {
    let error = error.into();
    match error.downcast_ref() == Some(&refusal) {
        true => ServiceError::Refused(refusal),
        false => ServiceError::Failed(Status::from_error(error)),
    }
}

/// An RPC whose service has not been called.
pub struct WaitingRpc<S> {
    service: S,
    pub request: Request<Body>,
    deadline: Option<Instant>,
    pub backlog_entry: BacklogEntry,
}

impl<S: Service<Request<Body>, Error: Into<BoxError>>> WaitingRpc<S> {
    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ServiceError>> {
        (self.service.poll_ready(context))
            .map_err(|error| convert_error(error, StreamError::BackendUnreachable))
    }

    /// Calls the service with the time that remains, and never after the deadline.
    fn call_service(&mut self) -> Result<S::Future, ServiceError> {
        if let Some(deadline) = self.deadline {
            let remaining_time = deadline - Instant::now();
            if remaining_time.is_zero() {
                return Err(ServiceError::Failed(StreamError::DeadlineExceeded.into()));
            }
            set_timeout(self.request.headers_mut(), remaining_time);
        }
        Ok(self.service.call(std::mem::take(&mut self.request)))
    }
}

/// Waits until a service is ready, and then for its response.
#[pin_project::pin_project(project = StateProjection)]
#[allow(
    clippy::large_enum_variant,
    reason = "every RPC starts as the larger variant"
)]
pub enum ServiceCall<S: Service<Request<Body>>> {
    Waiting(WaitingRpc<S>),
    Called(#[pin] S::Future),
}

impl<S: Service<Request<Body>, Error: Into<BoxError>>> ServiceCall<S> {
    pub fn new(service: S, request: Request<Body>, deadline: Option<Instant>) -> Self {
        Self::Waiting(WaitingRpc {
            service,
            request,
            deadline,
            backlog_entry: BacklogEntry::default(),
        })
    }

    pub fn get_waiting_rpc(self: Pin<&mut Self>) -> Option<&mut WaitingRpc<S>> {
        match self.project() {
            StateProjection::Waiting(rpc) => Some(rpc),
            StateProjection::Called(_) => None,
        }
    }

    /// Waits until the service is ready or has been called. It does not call the service.
    pub async fn wait_until_ready(self: Pin<&mut Self>) -> Result<(), ServiceError> {
        match self.get_waiting_rpc() {
            Some(rpc) => poll_fn(|context| catch_panic(|| rpc.poll_ready(context))).await,
            None => Ok(()),
        }
    }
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
                            .map_err(|error| convert_error(error, StreamError::BackendRefused));
                    }
                    StateProjection::Waiting(rpc) => {
                        ready!(rpc.poll_ready(context))?;
                        let future = rpc.call_service()?;
                        self.set(Self::Called(future));
                    }
                }
            }
        })
    }
}
