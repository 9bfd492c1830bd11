import json
import sys

result = json.load(sys.stdin)
for name in "reads", "writes":
    print("{}={p50_ms:.1f}/{p99_ms:.1f}/{p999_ms:.1f}".format(name, **result["in_region_" + name]), end=" ")
print("send_p99={:.1f} errors={:.4f}".format(result["send_delay"]["p99_ms"], result["error_share"]))
