#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    tframe_tls::fuzzing::check_pem(input);
});
