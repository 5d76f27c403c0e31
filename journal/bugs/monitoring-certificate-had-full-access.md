# The monitoring certificate could do everything

- **Found by** a review (by a model) of the shipped settings.
- **Cause.** One list, `cert-allowed-cn`, guarded every port, so a name that could scrape could also read, write and administer.
- **Fix.** `cert-metrics-cn` names a certificate that only the status port accepts, and only for `/metrics`. Profiles and `/kvbridge/` can show row data, so the whole port would have been too much. A node refuses settings under which the other ports accept that name.
- **Cost.** Existing settings keep their meaning, so an operator has to move the name.
- **Tests.** `TestShippedSettingsLetPrometheusReachOnlyTheMetrics`, `TestMetricsNameMustLackFullAccess`.
