# Example Prometheus rules. They assume that the job `meshdrive` scrapes every server.
groups:
  - name: meshdrive
    rules:
      - alert: MeshdriveServerDown
        expr: up{job="meshdrive"} == 0
        for: 10m
      - alert: MeshdriveNotReady
        expr: meshdrive_ready == 0
        for: 5m
      - alert: MeshdriveServersUnreachable
        expr: max(meshdrive_unreachable_servers) > 0
        for: 10m
      # Repair begins after repair_delay, which is 15 minutes by default.
      - alert: MeshdriveUnderReplicated
        expr: max(meshdrive_under_replicated_versions) > 0
        for: 1h
      # Only a home's own servers have these figures. While their site is cut off, the first alert fires instead.
      - alert: MeshdriveContentAtOneSite
        expr: max by (volume) (meshdrive_oldest_single_site_seconds) > 3600 and sum by (volume) (meshdrive_single_site_bytes) > 0
      - alert: MeshdriveDiskNearlyFull
        expr: meshdrive_disk_available_bytes < meshdrive_disk_retained_bytes / 4
        for: 15m
      - alert: MeshdriveDiskFullInTwoWeeks
        expr: predict_linear(meshdrive_disk_available_bytes[3d], 14 * 86400) < 0
        for: 6h
      # These two see the saves of the scraped peers' own clients.
      - alert: MeshdriveSavesFail
        expr: increase(meshdrive_failed_saves_total[15m]) > 5
      - alert: MeshdriveSavesSlow
        expr: histogram_quantile(0.99, rate(meshdrive_save_duration_seconds_bucket{size="small"}[15m])) > 2.5
        for: 30m
      # `meshdrive status` on an admin's peer has the paths, and the command that undoes it.
      - alert: MeshdriveMassChange
        expr: max(meshdrive_mass_changes) > 0
