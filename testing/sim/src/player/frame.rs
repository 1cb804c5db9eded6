//! The messages that cross a client's connection.

use prost::Message;
use quorumline_api::{Error, PipelineRequest, PipelineResponse, SubscribeRequest, SubscribeResponse};
use quorumline_lab::scenario::Site;
use quorumline_network::Time;

/// The header of an HTTP/2 frame, and the length that gRPC puts before a message.
const FRAMING_BYTES: usize = 9 + 5;

/// About what the HTTP/2 headers of a new stream take.
const HEADERS_BYTES: usize = 120;

/// What crosses a connection. Messages are not encoded, and take as many bytes as if they were.
pub enum Frame {
    OpenPipeline,
    Calls {
        request: PipelineRequest,
        sent_at: Time,
    },
    /// With the timing of each answer, which takes no bytes.
    Answers {
        response: PipelineResponse,
        timings: Vec<Timing>,
    },
    Subscribe {
        stream: u64,
        request: SubscribeRequest,
    },
    Ack {
        stream: u64,
    },
    Unsubscribe,
    Entries {
        stream: u64,
        response: Result<SubscribeResponse, Error>,
    },
}

/// When one attempt at a call passed each point on its way.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub replica: Site,
    pub sent_at: Time,
    pub received_at: Time,
    /// When admission let it into the lane. For a read, when it was received.
    pub admitted_at: Time,
    pub answered_at: Time,
}

impl Frame {
    pub fn bytes(&self) -> usize {
        FRAMING_BYTES
            + match self {
                Frame::OpenPipeline => HEADERS_BYTES,
                Frame::Calls { request, .. } => request.encoded_len(),
                Frame::Answers { response, .. } => response.encoded_len(),
                Frame::Subscribe { request, .. } => HEADERS_BYTES + request.encoded_len(),
                Frame::Ack { .. } | Frame::Unsubscribe => 0,
                Frame::Entries { response, .. } => {
                    response.as_ref().map_or(HEADERS_BYTES, Message::encoded_len)
                }
            }
    }
}
