//! An Arrow Flight service and its client, on the `arrow-flight` crate.

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, ensure};
use arrow_array::{Int64Array, RecordBatch};
use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::flight_service_server::FlightService;
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightInfo,
    HandshakeRequest, HandshakeResponse, PollInfo, PutResult, SchemaResult, Ticket,
};
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tonic::{Request, Response, Status, Streaming};

use crate::{AnyChannel, MAX_MESSAGE_BYTES};

/// The most rows of 8 bytes in a batch.
pub const MAX_ROW_COUNT: usize = 250_000;
/// A batch starts with its index modulo this.
const INDEX_MODULUS: usize = 1 << 16;

static OPEN_HANDLER_COUNT: AtomicI64 = AtomicI64::new(0);

/// Counts a handler or a response stream until it is dropped.
struct OpenHandler;

impl OpenHandler {
    fn new() -> Self {
        OPEN_HANDLER_COUNT.fetch_add(1, Ordering::Relaxed);
        Self
    }
}

impl Drop for OpenHandler {
    fn drop(&mut self) {
        OPEN_HANDLER_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

type Reply<T> = Result<Response<T>, Status>;
type ReplyStream<T> = BoxStream<'static, Result<T, Status>>;

fn get_values(batch_index: usize, row_count: usize) -> Int64Array {
    static VALUES: LazyLock<Int64Array> =
        LazyLock::new(|| Int64Array::from_iter_values(0..(MAX_ROW_COUNT + INDEX_MODULUS) as i64));
    VALUES.slice(batch_index % INDEX_MODULUS, row_count)
}

fn encode_batches(batch_count: usize, row_count: usize) -> ReplyStream<FlightData> {
    let batches = stream::iter(0..batch_count).map(move |index| {
        Ok(RecordBatch::try_from_iter([(
            "value",
            Arc::new(get_values(index, row_count)) as _,
        )])?)
    });
    // The encoder would split each batch, because it counts the whole buffer of a slice.
    FlightDataEncoderBuilder::new()
        .with_max_flight_data_size(MAX_MESSAGE_BYTES)
        .build(batches)
        .map_err(Status::from)
        .boxed()
}

fn encode_request(
    batch_count: usize,
    row_count: usize,
) -> impl futures_util::Stream<Item = FlightData> + Send + 'static {
    encode_batches(batch_count, row_count).map(|data| data.expect("the batch is valid"))
}

/// Compares every value with what `encode_batches` has sent, and returns the number of rows.
async fn verify_batches(data: Streaming<FlightData>) -> Result<usize, Status> {
    let mut batches =
        FlightRecordBatchStream::new_from_flight_data(data.map_err(Into::into)).enumerate();
    let mut row_count = 0;
    while let Some((index, batch)) = batches.next().await {
        let batch = batch?;
        let values = batch.column(0).as_any().downcast_ref::<Int64Array>();
        if batch.num_rows() > MAX_ROW_COUNT || values != Some(&get_values(index, batch.num_rows()))
        {
            return Err(Status::data_loss(format!("batch {index} has other values")));
        }
        row_count += batch.num_rows();
    }
    Ok(row_count)
}

pub fn create_client<C: AnyChannel>(channel: C) -> FlightServiceClient<C> {
    FlightServiceClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

pub async fn get_batches(
    channel: impl AnyChannel,
    batch_count: usize,
    row_count: usize,
) -> anyhow::Result<()> {
    let ticket = Ticket::new(format!("{batch_count} {row_count}"));
    let data = create_client(channel).do_get(ticket).await?.into_inner();
    let received_count = verify_batches(data).await?;
    ensure!(
        received_count == batch_count * row_count,
        "DoGet returned {received_count} rows"
    );
    Ok(())
}

pub async fn put_batches(
    channel: impl AnyChannel,
    batch_count: usize,
    row_count: usize,
) -> anyhow::Result<()> {
    let data = encode_request(batch_count, row_count);
    let mut results = create_client(channel).do_put(data).await?.into_inner();
    let result = results.message().await?.context("DoPut has no result")?;
    ensure!(
        result.app_metadata == (batch_count * row_count).to_string(),
        "DoPut returned {result:?}"
    );
    Ok(())
}

pub async fn exchange_batches(
    channel: impl AnyChannel,
    batch_count: usize,
    row_count: usize,
) -> anyhow::Result<()> {
    let data = encode_request(batch_count, row_count);
    let received_count =
        verify_batches(create_client(channel).do_exchange(data).await?.into_inner()).await?;
    ensure!(
        received_count == batch_count * row_count,
        "DoExchange returned {received_count} rows"
    );
    Ok(())
}

/// Opens `DoExchange` streams on which neither side sends.
pub async fn open_idle_streams(
    channel: impl AnyChannel,
    count: usize,
) -> Result<Vec<Streaming<FlightData>>, Status> {
    let open_stream = |_| {
        let mut client = create_client(channel.clone());
        async move { Ok(client.do_exchange(stream::pending()).await?.into_inner()) }
    };
    stream::iter(0..count)
        .map(open_stream)
        .buffer_unordered(500)
        .try_collect()
        .await
}

/// Returns the number of the server's `DoGet`, `DoExchange` and `PollFlightInfo` RPCs that have not ended.
pub async fn count_open_handlers(channel: impl AnyChannel) -> Result<i64, Status> {
    let info = create_client(channel)
        .get_flight_info(FlightDescriptor::new_cmd(""))
        .await?;
    Ok(info.get_ref().total_records)
}

pub struct Service;

#[tonic::async_trait]
impl FlightService for Service {
    type HandshakeStream = ReplyStream<HandshakeResponse>;
    type ListFlightsStream = ReplyStream<FlightInfo>;
    type DoGetStream = ReplyStream<FlightData>;
    type DoPutStream = ReplyStream<PutResult>;
    type DoExchangeStream = ReplyStream<FlightData>;
    type DoActionStream = ReplyStream<arrow_flight::Result>;
    type ListActionsStream = ReplyStream<ActionType>;

    async fn get_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        let count = OPEN_HANDLER_COUNT.load(Ordering::Relaxed);
        Ok(Response::new(FlightInfo::new().with_total_records(count)))
    }

    /// Never responds.
    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        let _handler = OpenHandler::new();
        std::future::pending().await
    }

    /// The ticket is the number of batches and the number of rows in each, separated by a space.
    async fn do_get(&self, request: Request<Ticket>) -> Reply<Self::DoGetStream> {
        let ticket = String::from_utf8_lossy(&request.get_ref().ticket);
        let counts: Result<Vec<usize>, _> = ticket.split(' ').map(str::parse).collect();
        let Ok(&[batch_count, row_count @ ..=MAX_ROW_COUNT]) = counts.as_deref() else {
            return Err(Status::invalid_argument(
                "the ticket is not BATCH_COUNT ROW_COUNT",
            ));
        };
        let handler = OpenHandler::new();
        Ok(Response::new(
            encode_batches(batch_count, row_count)
                .inspect(move |_| _ = &handler)
                .boxed(),
        ))
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        let app_metadata = verify_batches(request.into_inner())
            .await?
            .to_string()
            .into();
        Ok(Response::new(
            stream::iter([Ok(PutResult { app_metadata })]).boxed(),
        ))
    }

    async fn do_exchange(
        &self,
        request: Request<Streaming<FlightData>>,
    ) -> Reply<Self::DoExchangeStream> {
        let handler = OpenHandler::new();
        Ok(Response::new(
            request.into_inner().inspect(move |_| _ = &handler).boxed(),
        ))
    }

    async fn do_action(&self, _: Request<Action>) -> Reply<Self::DoActionStream> {
        Err(Status::unimplemented("DoAction"))
    }

    async fn handshake(
        &self,
        _: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Self::HandshakeStream> {
        Err(Status::unimplemented("Handshake"))
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        Err(Status::unimplemented("ListFlights"))
    }

    async fn get_schema(&self, _: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        Err(Status::unimplemented("GetSchema"))
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        Err(Status::unimplemented("ListActions"))
    }
}
