//! A new project that depends on `tframe`: short and long calls between two framed endpoints.

use tframe::{Config, Endpoint};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let server = Endpoint::bind("127.0.0.1:7000", &Config::default())?;
    let client = Endpoint::bind("127.0.0.1:7001", &Config::default())?;
    for length in (200..=1000).chain([4 << 20]) {
        let data: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        let call = client.call(server.get_info().address, &data[..])?;
        let request = server.recv_blocking().ok_or("the server shut down")?;
        server.reply(&request, &request.data)?;
        assert!(call.wait()? == data, "the reply of {length} bytes differs");
    }
    assert_eq!(client.get_status().peers[0].path.as_deref(), Some("framed"));
    println!("every call got its reply on a framed flow");
    Ok(())
}
