# `fleet run` exited with a service's settings

- **Found by** a model-run test of the operator's tools.
- **Symptom:** With `drop_capabilities` the second framed phase failed, and with `metrics_address` the second endpoint.
- **Cause:** Every bind of every endpoint got both settings.
- **Fix:** `fleet` keeps its capabilities, and only a machine's first endpoint serves metrics.
- **Test:** `test_fleet_accepts_a_services_settings`.
