//! The Arrow Flight service of shards and coordinators, and its client. Only `connect_replicas` knows of tframe.

use std::net::SocketAddr;
use std::time::Duration;

use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::flight_service_server::FlightService;
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use futures_util::future::try_join_all;
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tframe::ReplicaSet;
use tframe_tonic::{Channel, Transport};
use tonic::{Request, Response, Status, Streaming};

use crate::table::{Sale, Totals};

const QUERY_TIMEOUT: Duration = Duration::from_secs(30);

pub type Client = FlightServiceClient<Channel>;
type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = BoxStream<'static, Result<T, Status>>;

/// A query changes nothing, so it may be hedged, and repeated after the loss of a replica.
pub fn connect_replicas(transport: &Transport, addresses: Vec<SocketAddr>) -> Client {
    let replicas = ReplicaSet::new(transport.get_endpoint(), addresses);
    let query_method = "arrow.flight.protocol.FlightService/DoGet"
        .parse()
        .expect("the name is valid");
    Client::new(
        transport
            .create_balanced_channel(replicas)
            .with_idempotent_methods([query_method]),
    )
}

/// Sends the query to all of `clients` at once, and adds their results.
pub async fn gather_totals(clients: &[Client], min_amount: u64) -> Result<Totals, Status> {
    let query_batches = |mut client: Client| async move {
        let mut request = Request::new(Ticket::new(min_amount.to_string()));
        request.set_timeout(QUERY_TIMEOUT);
        let data = client.do_get(request).await?.into_inner();
        let batches = FlightRecordBatchStream::new_from_flight_data(data.map_err(Into::into));
        Ok::<Vec<_>, Status>(batches.try_collect().await?)
    };
    let mut totals = Totals::default();
    for batch in try_join_all(clients.iter().cloned().map(query_batches))
        .await?
        .concat()
    {
        totals.add_batch(&batch)?;
    }
    Ok(totals)
}

pub enum QueryService {
    Shard(Vec<Sale>),
    /// It has one client per shard.
    Coordinator(Vec<Client>),
}

#[tonic::async_trait]
impl FlightService for QueryService {
    type DoGetStream = ReplyStream<FlightData>;

    /// The ticket is the minimum amount. A caller's cancellation or deadline drops the nested queries too.
    async fn do_get(&self, request: Request<Ticket>) -> Reply<Self::DoGetStream> {
        let ticket = String::from_utf8_lossy(&request.get_ref().ticket);
        let min_amount = (ticket.parse()).map_err(|_| {
            Status::invalid_argument(format!("the ticket {ticket:?} is not an amount"))
        })?;
        let totals = match self {
            Self::Shard(sales) => Totals::compute(sales, min_amount),
            Self::Coordinator(shards) => gather_totals(shards, min_amount).await?,
        };
        let data = FlightDataEncoderBuilder::new().build(stream::iter([Ok(totals.to_batch())]));
        Ok(Response::new(data.map_err(Status::from).boxed()))
    }

    // Flight's trait requires its other methods, which this service does not offer.
    type HandshakeStream = ReplyStream<HandshakeResponse>;
    type ListFlightsStream = ReplyStream<FlightInfo>;
    type DoPutStream = ReplyStream<PutResult>;
    type DoExchangeStream = ReplyStream<FlightData>;
    type DoActionStream = ReplyStream<arrow_flight::Result>;
    type ListActionsStream = ReplyStream<ActionType>;

    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Self::HandshakeStream> {
        refuse_method()
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        refuse_method()
    }

    async fn get_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        refuse_method()
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        refuse_method()
    }

    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        refuse_method()
    }

    async fn do_put(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        refuse_method()
    }

    async fn do_exchange(
        &self,
        _: Request<Streaming<FlightData>>,
    ) -> Reply<Self::DoExchangeStream> {
        refuse_method()
    }

    async fn do_action(&self, _: Request<Action>) -> Reply<Self::DoActionStream> {
        refuse_method()
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        refuse_method()
    }
}

fn refuse_method<T>() -> Reply<T> {
    Err(Status::unimplemented("the service has only DoGet"))
}
