//! The semantics of calls.

use tframe::block_on;

use super::*;

test_back_ends!(request_and_reply_name_their_senders);

fn request_and_reply_name_their_senders(back_end: &BackEnd) {
    let (client, server) = (back_end.bind_endpoint(), back_end.bind_endpoint());
    let mut call = client.call(server.get_info().address, b"request").unwrap();
    let request = server.recv_timeout(TIMEOUT).unwrap();
    server.reply(&request, b"reply").unwrap();
    let reply = block_on(call.with_replier()).unwrap();
    assert_eq!(reply.data, "reply");
    for (identity, endpoint) in [(&request.from, &client), (&reply.from, &server)] {
        let info = endpoint.get_info();
        assert_eq!(
            (&identity.name, identity.incarnation, identity.address),
            (&info.name, info.incarnation, info.address)
        );
    }
    client.send(reply.get_peer(), b"pinned").unwrap();
    assert_eq!(server.recv_timeout(TIMEOUT).unwrap().data, "pinned");
}
