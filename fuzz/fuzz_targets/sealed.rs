#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    tframe_proto::fuzzing::check_sealed(input);
});
