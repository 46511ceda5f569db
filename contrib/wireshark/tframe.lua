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
    [3] = { "Reply", "number", "request", "data" },
    [4] = { "Probe", "number", "data" },
    [5] = { "Announce", "number", "deadline_us", "length", "unscheduled" },
    [6] = { "AnnounceRequest", "number", "deadline_us", "length", "unscheduled" },
    [7] = { "AnnounceReply", "number", "request", "length", "unscheduled" },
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
        { "has_credentials", "session", "age_ns", "start_ns", "boot_id", "masked", "secret" },
    },
    [24] = { "Bind", "body_length", "epoch", "answers_probes", "session", "age_ns", "start_ns", "boot_id", "masked", "secret" },
    [25] = { "Reject", "rejection" },
    [26] = { "Draining" },
    [34] = { "Ping" },
    [35] = { "Pong" },
    [48] = { "HoldingTime", "holding_ns" },
    [49] = { "Deferred", "deferred_count" },
    [50] = { "Await", "number", "await_level" },
    [51] = { "Backlog" },
    [OFFER] = {
        "Offer", "body_length", "lowest_version", "highest_version", "offer_flags", "window_scale",
        "segment_size", "nonce", "echoed_nonce",
    },
    [129] = { "ResolvedRange", "body_length", "number", "count" },
    [130] = { "DialBack", "body_length", "step" },
    [132] = { "LossyPath", "data" },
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
    boot_id = { 8, base.HEX },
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

-- By direction: the state that later packets need. By packet number: what the first pass with fields derived.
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
    -- `unknown_bytes` counts the positions that were skipped, or whose message was not determined.
    directions[key] = directions[key] or { bindings = {}, bound_numbers = {}, end_position = 0, unknown_bytes = 0 }
    return directions[key]
end

local function has_flag(flags, flag)
    return flags % (2 * flag) >= flag
end

-- Returns how many of `entries`, which are sorted by position, are at or below `position`.
local function count_entries_up_to(entries, position)
    local count = #entries
    while count > 0 and entries[count].position > position do
        count = count - 1
    end
    return count
end

-- Returns a segment's index in its message. Indexes rise with positions, so the segments on either
-- side bound it. Returns nil if the capture lacks so many that several indexes match the phase.
local function resolve_segment_index(direction, binding, position, length, phase)
    local size = direction.segment_size
    local count = count_entries_up_to(binding.segments, position)
    local lower, upper = binding.segments[count], binding.segments[count + 1]
    local distance = position - lower.position
    local first_index = lower.index + math.floor(math.min(distance, lower.length) / size)
    local index = first_index + (math.floor(position / size) + phase - first_index) % PHASE_COUNT
    local unknown_bytes = direction.unknown_bytes - lower.unknown_bytes
    local last_index = lower.index + math.floor(math.min(distance, lower.length + unknown_bytes) / size)
    if upper then
        last_index = math.min(last_index, upper.index - 1)
    end
    if index > last_index or index + PHASE_COUNT <= last_index then
        direction.unknown_bytes = direction.unknown_bytes + length
        return nil
    end
    -- A retransmission from within a burst must not hide the rest of that burst from later segments.
    if distance + length <= lower.length then
        return index
    end
    table.insert(binding.segments, count + 1, {
        position = position, index = index, length = length,
        unknown_bytes = position < direction.end_position and lower.unknown_bytes or direction.unknown_bytes,
    })
    return index
end

-- Returns the 64-bit position of a segment, and for a tagged one its message number and offset.
local function locate_segment(direction, sequence, length, slot, phase)
    if not direction.base then
        return {}
    end
    local distance = (sequence - direction.base - direction.position + 2 ^ 31) % 2 ^ 32 - 2 ^ 31
    local position = math.max(direction.position + distance, 0)
    direction.position = position
    direction.unknown_bytes = direction.unknown_bytes + math.max(position - direction.end_position, 0)
    local bindings, size = direction.bindings[slot] or {}, direction.segment_size
    local binding = bindings[count_entries_up_to(bindings, position)]
    local index = binding and (size or 0) > 0 and resolve_segment_index(direction, binding, position, length, phase)
    direction.end_position = math.max(direction.end_position, position + length)
    return { position = position, number = index and binding.number, offset = index and index * size }
end

-- A message that gets a slot has positions above those that the direction has had.
local function record_grant(direction, grant)
    local bindings = direction.bindings[grant.granted_slot] or {}
    direction.bindings[grant.granted_slot] = bindings
    if grant.granted_slot > 0 and not direction.bound_numbers[grant.number] then
        direction.bound_numbers[grant.number] = true
        local position = direction.end_position
        local start = { position = position, index = 0, length = 0, unknown_bytes = direction.unknown_bytes }
        bindings[#bindings + 1] = { number = grant.number, position = position, segments = { start } }
    end
end

local function is_listed_port(port)
    for first, last in tostring(tframe.prefs.ports):gmatch("(%d+)%-?(%d*)") do
        if port >= tonumber(first) and port <= (tonumber(last) or tonumber(first)) then
            return true
        end
    end
    return false
end

-- The first pass of `tshark -2` may build no tree, and then has no fields.
local function read_tcp_field(name, default)
    local field = tcp[name]()
    return field and field.value or default
end

-- Returns the state of the packet's direction and of the opposite one. A pass without fields has its own.
local function get_directions(pinfo)
    local stream = read_tcp_field("stream", -1)
    return get_direction(stream, pinfo.src, pinfo.src_port), get_direction(stream, pinfo.dst, pinfo.dst_port)
end

local function starts_with_offer(bytes)
    return bytes:len() >= #OFFER_PREFIX and bytes:raw(0, #OFFER_PREFIX) == OFFER_PREFIX
end

-- A connection becomes a flow after the hellos, if both sides' last offers have a nonce.
local function is_framed(pinfo, payload)
    local direction, opposite = get_directions(pinfo)
    if has_flag(read_tcp_field("flags", 0), 0x02) or payload and starts_with_offer(payload) then
        return false
    elseif direction.offer and opposite.offer then
        return direction.offer.nonce ~= 0 and opposite.offer.nonce ~= 0
            and pinfo.number > (direction.hello_number or math.huge)
    end
    return read_tcp_field("window_size_value", 0) >= MARKER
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
    local is_new = not derived[pinfo.number]
    if is_new then
        derived[pinfo.number] = locate_segment(direction, tcp.seq_raw().value, tcp.len().value, slot, phase)
    end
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
        if is_new and frame.type == GRANT then
            record_grant(opposite, frame)
        end
    end
end

-- Remembers what the decoding of a flow needs. Its position 0 is the first byte after the hello.
local function record_handshake_frame(frame, pinfo)
    local direction, opposite = get_directions(pinfo)
    if pinfo.number < (direction.handshake_number or 0) or pinfo.number == direction.hello_number then
        return
    end
    direction.handshake_number = pinfo.number
    if frame.type == OFFER then
        direction.offer = frame
        direction.segment_size, opposite.segment_size = frame.segment_size, frame.segment_size
    elseif frame.type == HELLO then
        direction.hello_number = pinfo.number
        direction.base, direction.position = read_tcp_field("seq_raw", 0) + read_tcp_field("len", 0), 0
    end
end

function fallback.dissector(bytes, pinfo, root)
    if not is_framed(pinfo, bytes) then
        pinfo.cols.protocol = "tframe/TCP"
        dissect_tcp_pdus(bytes, root, 2, get_record_length, function(record)
            for _, frame in ipairs(dissect_records(root:add(tframe, record:range()), record, pinfo)) do
                record_handshake_frame(frame, pinfo)
            end
            return record:len()
        end)
    end
    return bytes:len()
end

-- Each side starts a connection with an offer.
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
