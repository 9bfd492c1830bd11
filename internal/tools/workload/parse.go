package workload

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/muralto/cutline/workloads"
)

const (
	maxFileBytes = 1 << 20
	// maxSeconds keeps sums of durations within time.Duration.
	maxSeconds = 1e9
)

// Load reads and validates the workload file at path. A path such as "control-plane" is the
// name of a built-in workload.
func Load(path string) (*Workload, error) {
	file, err := workloads.Files.Open(path + ".json")
	if err != nil {
		file, err = os.Open(path)
	}
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("workload %s exceeds %d bytes", path, maxFileBytes)
	}
	parsed, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return parsed, nil
}

// Parse decodes and validates a workload. The error lists every invalid field.
func Parse(data []byte) (*Workload, error) {
	document, err := openDocument(data)
	if err != nil {
		return nil, err
	}
	document.requireFields("key_count", "base_rate", "duration_s", "client_count", "classes")
	parsed := &Workload{
		Seed:                 document.readInteger("seed", 1),
		KeyCount:             document.readInteger("key_count", 0),
		BaseRate:             document.readNumber("base_rate", 0),
		Warmup:               document.readSeconds("warmup_s"),
		Duration:             document.readSeconds("duration_s"),
		RegionCount:          int(document.readInteger("region_count", 1)),
		ClientCount:          int(document.readInteger("client_count", 0)),
		ClientsPerConnection: int(document.readInteger("clients_per_connection", 1)),
	}
	document.readList("classes", func(class *object) { parsed.Classes = append(parsed.Classes, readClass(class)) })
	document.readList("scans", func(scan *object) {
		scan.requireFields("prefix", "period_s")
		parsed.Scans = append(parsed.Scans, Scan{
			Prefix: scan.readString("prefix", ""),
			CutAge: scan.readSeconds("cut_age_s"),
			Period: scan.readSeconds("period_s"),
		})
	})
	document.rejectUnknownFields()
	if err := errors.Join(*document.errs...); err != nil {
		return nil, err
	}
	if err := parsed.Validate(); err != nil {
		return nil, err
	}
	return parsed, nil
}

func readClass(source *object) Class {
	source.requireFields("key_template", "key_share")
	class := Class{
		KeyTemplate:    source.readString("key_template", ""),
		KeyShare:       source.readNumber("key_share", 0),
		KeysPerTenant:  source.readNumber("keys_per_tenant", 1000),
		TenantSkew:     source.readNumber("tenant_skew", 1),
		TransientShare: source.readNumber("transient_share", 0),
		CounterLimit:   source.readInteger("counter_limit", 0),
		ListLimit:      int(source.readInteger("list_limit", 20)),
		ReadTheta:      source.readNumber("read_theta", 0),
		WriteTheta:     source.readNumber("write_theta", 0),
		RecentShare:    source.readNumber("recent_share", 0),
		RemoteShare:    source.readNumber("remote_share", 0),
	}
	order := source.readString("id_order", "random")
	if class.IsSequential = order == "sequential"; !class.IsSequential && order != "random" {
		source.addError(`%sid_order is %q; it must be "random" or "sequential"`, source.path, order)
	}
	if source.hasField("value") == source.hasField("counter_limit") {
		source.addError("exactly one of %[1]svalue and %[1]scounter_limit is required", source.path)
	}
	source.readObject("value", func(value *object) {
		value.requireFields("median_bytes")
		class.Value = &Value{
			MedianBytes:       value.readNumber("median_bytes", 0),
			Sigma:             value.readNumber("sigma", 0),
			MaxBytes:          int(value.readInteger("max_bytes", MaxValueBytes)),
			CompressibleShare: value.readNumber("compressible_share", 0),
		}
	})
	source.readObject("mix", func(mix *object) {
		for operation := range OperationCount {
			class.Mix[operation] = mix.readNumber(operation.String(), 0)
		}
	})
	source.readObject("hot_spot", func(hotSpot *object) {
		hotSpot.requireFields("key_count", "period_s")
		class.HotSpot = &HotSpot{
			RequestShare: hotSpot.readNumber("request_share", 0),
			KeyCount:     hotSpot.readInteger("key_count", 0),
			Period:       hotSpot.readSeconds("period_s"),
		}
	})
	source.readList("phases", func(phase *object) {
		phase.requireFields("duration_s")
		class.Phases = append(class.Phases, Phase{
			Duration:   phase.readSeconds("duration_s"),
			RateFactor: phase.readNumber("rate_factor", 1),
		})
	})
	return class
}

// ConvertSeconds returns seconds as a duration, or an error if it is negative or
// too large.
func ConvertSeconds(seconds float64) (time.Duration, error) {
	if seconds < 0 || seconds > maxSeconds || math.IsNaN(seconds) {
		return 0, fmt.Errorf("%v seconds is outside 0 to %v", seconds, maxSeconds)
	}
	return time.Duration(math.Round(seconds * float64(time.Second))), nil
}
