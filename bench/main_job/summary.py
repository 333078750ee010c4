"""Formats the main figures of a phase as one short line."""

from operations import Report


def format_percentiles(milliseconds: list[int]) -> str:
    return "/".join(map(str, milliseconds)) + "ms"


def format_summary_line(report: Report) -> str:
    """Latencies are p50/p99/maximum, and the disks' busy percentages are mean/maximum."""
    latencies = report["p50_p99_max_ms"]
    refused_count = report.get("refused_count", 0)
    offered_rate = report.get("offered_mb_per_second")
    fields = [f"{report['phase']}{f' {offered_rate}' if offered_rate else ''}:",
              f"{report['goodput_mb_per_second']}MB/s"]
    if "steady_mb_per_second" in report:
        fields.append(f"steady={report['steady_mb_per_second']}")
    if report["operation_count"] > 1:
        fields.append(format_percentiles(report.get("admitted_p50_p99_max_ms", latencies["all"])))
    if "readers of one file" in report["phase"]:
        fields.append(f"wait={report['longest_read_wait_ms']}ms")
    if refused_count:
        fields.append(f"refused={refused_count}/{report['operation_count']}"
                      f"@{format_percentiles(latencies['refused'])}")
    if failed_count := report["failed_count"] - refused_count:
        fields.append(f"FAILED={failed_count}")
    if "repair_seconds" in report:
        fields.append(f"repair={report['repair_seconds']}/{report['bound_seconds']}s"
                      f"({report['lost_gb']}GB,{report['repair_mb_per_second']}MB/s)")
    if "peak_repair_link_share" in report:
        fields.append(f"cap={report['peak_repair_link_share']}")
    if report.get("has_repair_ended"):
        fields.append("REPAIR-ENDED")
    if "disk_busy_min_mean_max" in report:
        _, mean, maximum = report["disk_busy_min_mean_max"]
        fields += [f"busy={100 * mean:.0f}/{100 * maximum:.0f}%",
                   f"MiB/seek={report['mib_per_seek']}",
                   f"cpu={report['machine_cpu_seconds_per_gib']}s/GiB"]
    if "peak_memory_mib" in report:
        fields.append(f"rss={report['peak_memory_mib']}MiB")
    if "committed_pending_stripe_counts" in report:
        fields.append("stripes={}+{}".format(*report["committed_pending_stripe_counts"]))
    if parity := report.get("parity_before_fault"):
        fields.append("before-fault={}+{}".format(*parity["committed_pending_stripe_counts"])
                      + f"({parity['gb_with_parity']}GB)")
    if "space_factor" in report:
        fields.append(f"space={report['space_factor']}")
    if "conversion_mb_per_second" in report:
        fields += [f"cold={100 * report['cold_share']:.0f}%",
                   f"encoded={report['encoding_mb_per_second']}MB/s",
                   f"converted={report['conversion_mb_per_second']}MB/s"]
    if "gb_without_parity" in report:
        fields += [f"encoded={report['encoded_mb_per_second']}MB/s",
                   f"fetched={report['fetched_mb_per_second']}MB/s",
                   f"backlog={','.join(map(str, report['gb_without_parity']))}GB"]
    if "scrub deadline" in report["violations"]:
        fields.append("SCRUB-OVERDUE")
    return " ".join(fields)
