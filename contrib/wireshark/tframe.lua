-- Wireshark dissector for tframe. docs/protocol.md specifies the wire format.
--
-- Framed flows are decoded by a post-dissector, because Wireshark's TCP dissector withholds
-- retransmitted and out-of-order segments from the protocols above it. Handshakes and fallback
-- connections are byte streams, and are decoded as an ordinary TCP protocol.

local tframe = Proto("tframe", "tframe")
local fallback = Proto("tframe_tcp", "tframe on kernel TCP")
tframe.prefs.ports = Pref.range("Ports", "7000", "Ports of endpoints whose handshake is not in the capture", 65535)

local MARKER, PHASE_COUNT = 0x8000, 1024
local HEADER_BYTES, CHECKSUM_BYTES = 3, 8
local PADDING, HELLO, GRANT, OFFER = 0, 23, 11, 0x80
local OFFER_PREFIX = "\0\35\0\128"

-- The name and fields of each frame type. A field is a variable-length integer unless `readers`
-- has an entry for it. A nested list is a flag, and fields that are present only if it is set.
local frame_layouts = {
    [1] = { "Message", "number", "deadline_us", "data" },
    [2] = { "Request", "number", "deadline_us", "data" },
    [3] = { "Reply", "number", "request", "deadline_us", "data" },
    [4] = { "Probe", "number", "data" },
    [5] = { "Announce", "number", "deadline_us", "length", "unscheduled" },
    [6] = { "AnnounceRequest", "number", "deadline_us", "length", "unscheduled" },
    [7] = { "AnnounceReply", "number", "request", "deadline_us", "length", "unscheduled" },
    [8] = { "AnnounceProbe", "number", "length", "unscheduled" },
    [9] = { "Chunk", "number", "offset", "data" },
    [10] = { "Finish", "number", "message_checksum" },
    [GRANT] = { "Grant", "number", "granted_slot", "limit" },
    [12] = { "Cancel", "number" },
    [13] = { "Receipt", "number", "count" },
    [14] = { "Query", "number", "count" },
    [15] = { "Missing", "number", "count" },
    [16] = { "Refuse", "number", "refusal" },
    [17] = { "Resolved", "number" },
    [18] = { "Token", "token", "urgent" },
    [19] = { "Echo", "token", "clock_us", "earliest_us" },
    [20] = { "Closing" },
    [21] = { "Drained" },
    [22] = { "Goodbye" },
    [HELLO] = {
        "Hello", "body_length", "features", "epoch", "key", "incarnation", "fencing_token", "address",
        "port", "bound_address", "bound_port", "recipient_address", "recipient_port", "name",
        { "has_request", "expected_incarnation", "subflow" },
        { "has_credentials", "session", "age_ns", "start_ns", "masked", "secret" },
    },
    [24] = { "Bind", "body_length", "epoch", "answers_probes", "session", "age_ns", "start_ns", "masked", "secret" },
    [25] = { "Reject", "rejection" },
    [34] = { "Ping" },
    [35] = { "Pong" },
    [48] = { "HoldingTime", "holding_ns" },
    [49] = { "Throttle", "throttle_ns" },
    [OFFER] = {
        "Offer", "body_length", "lowest_version", "highest_version", "offer_flags", "window_scale",
        "segment_size", "nonce", "echoed_nonce",
    },
    [129] = { "ResolvedRange", "body_length", "number", "count" },
}
local extension_layout = { "Extension", "data" }

local frame_names = { [PADDING] = "Padding" }
for frame_type, layout in pairs(frame_layouts) do
    frame_names[frame_type] = layout[1]
end

local fields = {
    slot = ProtoField.uint8("tframe.slot", "Slot"),
    phase = ProtoField.uint16("tframe.phase", "Phase"),
    position = ProtoField.uint64("tframe.position", "Position"),
    record = ProtoField.none("tframe.record", "Record"),
    record_length = ProtoField.uint16("tframe.record_length", "Length"),
    ack_policy = ProtoField.uint8("tframe.ack_policy", "ACK policy", base.DEC,
        { [0] = "immediate", "prompt", "delayed", "background" }, 3),
    checksum = ProtoField.uint64("tframe.checksum", "Checksum (not verified)", base.HEX),
    frame = ProtoField.uint8("tframe.frame", "Frame", base.DEC, frame_names),
    data = ProtoField.bytes("tframe.data", "Data"),
    name = ProtoField.string("tframe.name", "Name"),
    address = ProtoField.ipv6("tframe.address", "Address"),
    bound_address = ProtoField.ipv6("tframe.bound_address", "Bound address"),
    recipient_address = ProtoField.ipv6("tframe.recipient_address", "Recipient address"),
    secret = ProtoField.bytes("tframe.secret", "Secret"),
}

-- The length in bytes and the display base of each fixed-length integer.
local fixed_integers = {
    lowest_version = { 1 }, highest_version = { 1 }, offer_flags = { 1, base.HEX }, window_scale = { 1 },
    segment_size = { 2 }, port = { 2 }, bound_port = { 2 }, recipient_port = { 2 }, fencing_token = { 8 },
    key = { 8, base.HEX }, incarnation = { 8, base.HEX }, expected_incarnation = { 8, base.HEX },
    subflow = { 8, base.HEX }, nonce = { 8, base.HEX }, echoed_nonce = { 8, base.HEX },
    message_checksum = { 8, base.HEX },
}

local function declare_fields(layout, first_index)
    for index = first_index, #layout do
        local name = layout[index]
        if type(name) == "table" then
            declare_fields(name, 1)
        elseif not fields[name] then
            local label = name:gsub("_", " "):gsub("^%l", string.upper)
            fields[name] = ProtoField.uint64("tframe." .. name, label, (fixed_integers[name] or {})[2] or base.DEC)
        end
    end
end
for _, layout in pairs(frame_layouts) do
    declare_fields(layout, 2)
end
tframe.fields = fields

local invalid_record = ProtoExpert.new("tframe.invalid", "Truncated or invalid record",
    expert.group.MALFORMED, expert.severity.ERROR)
tframe.experts = { invalid_record }

local tcp = {}
for _, name in ipairs({ "stream", "seq_raw", "window_size_value", "flags", "len", "payload" }) do
    tcp[name] = Field.new("tcp." .. name)
end

-- By direction: the state that later packets need. By packet number: what the first pass derived.
local directions, derived

function tframe.init()
    directions, derived = {}, {}
end

-- Returns a variable-length integer and its range.
local function read_integer(bytes, offset)
    local prefix = bytes:range(offset, 1):bitfield(0, 2)
    local range = bytes:range(offset, ({ 1, 2, 4, 8 })[prefix + 1])
    local value = UInt64(range:bitfield(2, 6))
    for index = 1, range:len() - 1 do
        value = value * 256 + range:range(index, 1):uint()
    end
    return value, range
end

-- A reader adds one field to `tree`, and returns the offset after it and its numeric value.
local function add_integer(tree, field, bytes, offset)
    local value, range = read_integer(bytes, offset)
    tree:add(field, range, value)
    return offset + range:len(), value:tonumber()
end

local function add_prefixed(tree, field, bytes, offset)
    local value, range = read_integer(bytes, offset)
    local start, length = offset + range:len(), value:tonumber()
    if length > 0 then
        tree:add_packet_field(field, bytes:range(start, length), field == fields.name and ENC_UTF_8 or ENC_NA)
    end
    return start + length
end

local function create_fixed_reader(length)
    return function(tree, field, bytes, offset)
        local range = bytes:range(offset, length)
        tree:add(field, range)
        return offset + length, length <= 8 and range:uint64():tonumber() or nil
    end
end

local readers = {
    data = add_prefixed,
    name = add_prefixed,
    address = create_fixed_reader(16),
    bound_address = create_fixed_reader(16),
    recipient_address = create_fixed_reader(16),
    secret = create_fixed_reader(16),
}
for name, format in pairs(fixed_integers) do
    readers[name] = create_fixed_reader(format[1])
end

-- Adds the field or the nested list `entry`, stores its values, and returns the offset after it.
local function dissect_field(tree, entry, bytes, offset, values)
    if type(entry) == "string" then
        offset, values[entry] = (readers[entry] or add_integer)(tree, fields[entry], bytes, offset)
        return offset
    end
    for index, name in ipairs(entry) do
        if index == 1 or values[entry[1]] % 2 == 1 then
            offset = dissect_field(tree, name, bytes, offset, values)
        end
    end
    return offset
end

-- Adds the frame at `offset`, appends its values to `frames`, and returns the offset after it.
local function dissect_frame(tree, bytes, offset, frames)
    local start, frame_type = offset, bytes:range(offset, 1):uint()
    local item = tree:add(fields.frame, bytes:range(offset, 1))
    if frame_type == PADDING then
        offset = offset + #bytes:raw(offset):match("^\0*")
    else
        local layout = frame_type > OFFER and extension_layout or assert(frame_layouts[frame_type])
        local values = { type = frame_type, label = layout[1] }
        offset = offset + 1
        for index = 2, #layout do
            offset = dissect_field(item, layout[index], bytes, offset, values)
        end
        if values.body_length then
            -- Later versions may add fields after the name.
            offset = start + 1 + select(2, read_integer(bytes, start + 1)):len() + values.body_length
        end
        frames[#frames + 1] = values
    end
    item:set_len(offset - start)
    return offset
end

local function dissect_record(tree, range, frames)
    local item = tree:add(fields.record, range)
    item:add(fields.record_length, range:range(0, 2))
    item:add(fields.ack_policy, range:range(2, 1))
    local body = range:range(0, range:len() - CHECKSUM_BYTES):tvb()
    local offset = HEADER_BYTES
    while offset < body:len() do
        offset = dissect_frame(item, body, offset, frames)
    end
    item:add(fields.checksum, range:range(body:len(), CHECKSUM_BYTES))
end

local function get_record_length(bytes, _, offset)
    return math.max(bytes:range(offset, 2):uint(), HEADER_BYTES + CHECKSUM_BYTES)
end

-- Adds the records of `bytes`, summarizes them in the Info column, and returns their frames.
local function dissect_records(tree, bytes, pinfo)
    local frames, offset = {}, 0
    local is_valid = pcall(function()
        while offset < bytes:len() do
            local length = get_record_length(bytes, pinfo, offset)
            dissect_record(tree, bytes:range(offset, length), frames)
            offset = offset + length
        end
    end)
    if not is_valid then
        tree:add_proto_expert_info(invalid_record)
    end
    for index = 1, math.min(#frames, 8) do
        local number = frames[index].number
        pinfo.cols.info:append(" " .. frames[index].label .. (number and string.format("(%.0f)", number) or ""))
    end
    return frames
end

local function get_direction(stream, address, port)
    local key = string.format("%d %s %d", stream, tostring(address), port)
    directions[key] = directions[key] or { grants = {} }
    return directions[key]
end

local function has_flag(flags, flag)
    return flags % (2 * flag) >= flag
end

-- Returns the 64-bit position of a segment, and for a tagged one its message number and offset.
local function locate_segment(direction, sequence, slot, phase)
    if not direction.base then
        return {}
    end
    local distance = (sequence - direction.base - direction.position + 2 ^ 31) % 2 ^ 32 - 2 ^ 31
    local position = math.max(direction.position + distance, 0)
    direction.position = position
    local grant, size = direction.grants[slot], direction.segment_size
    if slot == 0 or not grant or not size or size == 0 then
        return { position = position }
    end
    -- The segment index is the highest one below the grant's limit that matches the tag.
    local last_index = math.ceil(grant.limit / size) - 1
    local index = last_index - (last_index - math.floor(position / size) - phase) % PHASE_COUNT
    return { position = position, number = grant.number, offset = index >= 0 and index * size or nil }
end

local function is_listed_port(port)
    for first, last in tostring(tframe.prefs.ports):gmatch("(%d+)%-?(%d*)") do
        if port >= tonumber(first) and port <= (tonumber(last) or tonumber(first)) then
            return true
        end
    end
    return false
end

-- Returns the state of the packet's direction and of the opposite one.
local function get_directions(pinfo)
    local stream = tcp.stream().value
    return get_direction(stream, pinfo.src, pinfo.src_port), get_direction(stream, pinfo.dst, pinfo.dst_port)
end

local function starts_with_offer(bytes)
    return bytes:len() >= #OFFER_PREFIX and bytes:raw(0, #OFFER_PREFIX) == OFFER_PREFIX
end

-- A connection becomes a flow after the hellos, if both sides' last offers have a nonce.
local function is_framed(pinfo, payload)
    local direction, opposite = get_directions(pinfo)
    if has_flag(tcp.flags().value, 0x02) or payload and starts_with_offer(payload) then
        return false
    elseif direction.offer and opposite.offer then
        return direction.offer.nonce ~= 0 and opposite.offer.nonce ~= 0
            and pinfo.number > (direction.hello_number or math.huge)
    end
    return tcp.window_size_value().value >= MARKER
        and (is_listed_port(pinfo.src_port) or is_listed_port(pinfo.dst_port))
end

function tframe.dissector(_, pinfo, root)
    local payload = tcp.payload() and tcp.payload().range:tvb()
    if not (tcp.stream() and tcp.flags() and tcp.window_size_value() and is_framed(pinfo, payload)) then
        return
    end
    local direction, opposite = get_directions(pinfo)
    local window = tcp.window_size_value().value
    pinfo.cols.protocol = "tframe"
    if not payload then
        return
    end
    local tag = math.max(window - MARKER, 0)
    local slot, phase = math.floor(tag / PHASE_COUNT), tag % PHASE_COUNT
    derived[pinfo.number] = derived[pinfo.number] or locate_segment(direction, tcp.seq_raw().value, slot, phase)
    local location = derived[pinfo.number]

    local tree = root:add(tframe, payload:range())
    tree:add(fields.slot, slot):set_generated()
    for _, name in ipairs({ "position", "number", "offset" }) do
        if location[name] then
            tree:add(fields[name], UInt64(location[name])):set_generated()
        end
    end
    pinfo.cols.info = string.format("%d → %d", pinfo.src_port, pinfo.dst_port)
    if slot > 0 then
        tree:add(fields.phase, phase):set_generated()
        tree:add(fields.data, payload:range())
        pinfo.cols.info:append(string.format(" Slot=%d Len=%d", slot, payload:len()))
        if location.offset then
            pinfo.cols.info:append(string.format(" Message=%.0f Offset=%.0f", location.number, location.offset))
        end
        return
    end
    for _, frame in ipairs(dissect_records(tree, payload, pinfo)) do
        if frame.type == GRANT then
            local grants = opposite.grants
            local known = grants[frame.granted_slot]
            if not (known and known.number == frame.number and known.limit > frame.limit) then
                grants[frame.granted_slot] = frame
            end
        end
    end
end

-- Remembers what the decoding of a flow needs. Its position 0 is the first byte after the hello.
local function record_handshake_frame(frame, pinfo)
    local direction, opposite = get_directions(pinfo)
    if frame.type == OFFER then
        direction.offer = frame
        direction.segment_size, opposite.segment_size = frame.segment_size, frame.segment_size
    elseif frame.type == HELLO then
        direction.hello_number = pinfo.number
        direction.base, direction.position = tcp.seq_raw().value + tcp.len().value, 0
    end
end

function fallback.dissector(bytes, pinfo, root)
    if not is_framed(pinfo, bytes) then
        pinfo.cols.protocol = "tframe/TCP"
        dissect_tcp_pdus(bytes, root, 2, get_record_length, function(record)
            for _, frame in ipairs(dissect_records(root:add(tframe, record:range()), record, pinfo)) do
                if not pinfo.visited then
                    record_handshake_frame(frame, pinfo)
                end
            end
            return record:len()
        end)
    end
    return bytes:len()
end

-- The accepting side starts every connection with an offer.
fallback:register_heuristic("tcp", function(bytes, pinfo, root)
    if not starts_with_offer(bytes) then
        return false
    end
    pinfo.conversation = fallback
    return fallback.dissector(bytes, pinfo, root) > 0
end)

local registered_ports = tframe.prefs.ports
DissectorTable.get("tcp.port"):add(registered_ports, fallback)

function tframe.prefs_changed()
    DissectorTable.get("tcp.port"):remove(registered_ports, fallback)
    registered_ports = tframe.prefs.ports
    DissectorTable.get("tcp.port"):add(registered_ports, fallback)
end

register_postdissector(tframe)
