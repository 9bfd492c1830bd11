package workload

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

const (
	maxKeyCount    = 1e12
	maxRate        = 1e9
	maxClientCount = 1e7
	maxTheta       = 100
	// minPeriodSeconds is the shortest phase, hot spot period and scan period.
	minPeriodSeconds = 1e-6
	// shareTolerance admits key shares such as three times 0.333.
	shareTolerance = 0.005
)

var regionNamePattern = regexp.MustCompile(`^r\d\d`)

type validator struct{ errs []error }

func (v *validator) addError(format string, arguments ...any) {
	v.errs = append(v.errs, fmt.Errorf(format, arguments...))
}

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'g', 13, 64) }

func (v *validator) checkRange(name string, value, minimum, maximum float64) {
	if value < minimum || value > maximum || math.IsNaN(value) {
		v.addError("%s is %s; it must be from %s to %s", name, formatNumber(value), formatNumber(minimum), formatNumber(maximum))
	}
}

func (v *validator) checkPositive(name string, value, maximum float64) {
	if value <= 0 || value > maximum || math.IsNaN(value) {
		v.addError("%s is %s; it must be above 0 and at most %s", name, formatNumber(value), formatNumber(maximum))
	}
}

// Validate returns an error that lists every field with an invalid value.
func (w *Workload) Validate() error {
	var v validator
	v.checkRange("key_count", float64(w.KeyCount), 1, maxKeyCount)
	v.checkPositive("base_rate", w.BaseRate, maxRate)
	v.checkRange("warmup_s", w.Warmup.Seconds(), 0, maxSeconds)
	v.checkPositive("duration_s", w.Duration.Seconds(), maxSeconds)
	v.checkRange("region_count", float64(w.RegionCount), 1, MaxRegionCount)
	v.checkRange("client_count", float64(w.ClientCount), 1, maxClientCount)
	v.checkRange("clients_per_connection", float64(w.ClientsPerConnection), 1, maxClientCount)
	if len(w.Classes) == 0 {
		v.addError("classes is empty; it must have at least one class")
		return errors.Join(v.errs...)
	}
	var shareSum float64
	for index := range w.Classes {
		shareSum += w.Classes[index].KeyShare
		v.checkClass(fmt.Sprintf("classes[%d].", index), &w.Classes[index])
	}
	if math.Abs(shareSum-1) > shareTolerance {
		v.addError("the key_share fields of the classes sum to %s; they must sum to 1", formatNumber(shareSum))
	}
	if w.GetWeight() == 0 {
		v.addError("the mix weights of all classes are 0; at least one must be above 0")
	}
	v.checkTemplates(w.Classes)
	for index, scan := range w.Scans {
		v.checkScan(fmt.Sprintf("scans[%d].", index), scan, w.Classes)
	}
	return errors.Join(v.errs...)
}

func (v *validator) checkClass(path string, class *Class) {
	v.checkRange(path+"key_share", class.KeyShare, 0, 1)
	v.checkRange(path+"keys_per_tenant", class.KeysPerTenant, 1, maxKeyCount)
	v.checkRange(path+"tenant_skew", class.TenantSkew, 1, maxTheta)
	v.checkRange(path+"transient_share", class.TransientShare, 0, 1)
	v.checkRange(path+"list_limit", float64(class.ListLimit), 1, math.MaxInt32)
	v.checkRange(path+"read_theta", class.ReadTheta, 0, maxTheta)
	v.checkRange(path+"write_theta", class.WriteTheta, 0, maxTheta)
	v.checkRange(path+"recent_share", class.RecentShare, 0, 1)
	v.checkRange(path+"remote_share", class.RemoteShare, 0, 1)
	if class.CounterLimit < 0 {
		v.addError("%scounter_limit is %d; it must not be negative", path, class.CounterLimit)
	}
	if value := class.Value; value != nil {
		v.checkPositive(path+"value.median_bytes", value.MedianBytes, math.MaxInt32)
		v.checkRange(path+"value.sigma", value.Sigma, 0, maxTheta)
		v.checkRange(path+"value.max_bytes", float64(value.MaxBytes), MinValueBytes, MaxValueBytes)
		v.checkRange(path+"value.compressible_share", value.CompressibleShare, 0, 1)
	}
	v.checkMix(path, class)
	if hotSpot := class.HotSpot; hotSpot != nil {
		v.checkRange(path+"hot_spot.request_share", hotSpot.RequestShare, 0, 1)
		v.checkRange(path+"hot_spot.key_count", float64(hotSpot.KeyCount), 1, maxKeyCount)
		v.checkRange(path+"hot_spot.period_s", hotSpot.Period.Seconds(), minPeriodSeconds, maxSeconds)
	}
	var cycleSeconds float64
	for index, phase := range class.Phases {
		cycleSeconds += phase.Duration.Seconds()
		v.checkRange(fmt.Sprintf("%sphases[%d].duration_s", path, index), phase.Duration.Seconds(), minPeriodSeconds, maxSeconds)
		v.checkRange(fmt.Sprintf("%sphases[%d].rate_factor", path, index), phase.RateFactor, 0, 1e6)
	}
	v.checkRange("the sum of "+path+"phases[].duration_s", cycleSeconds, 0, 2*maxSeconds)
}

func (v *validator) checkMix(path string, class *Class) {
	for operation := range OperationCount {
		name, weight := path+"mix."+operation.String(), class.Mix[operation]
		v.checkRange(name, weight, 0, 1e15)
		switch {
		case weight <= 0 || !operation.IsWrite():
		case class.IsCounter() && operation != Increment:
			v.addError("%s is %v; a class with counter_limit allows only get, list and increment", name, weight)
		case !class.IsCounter() && operation == Increment:
			v.addError("%s is %v; increment requires counter_limit", name, weight)
		}
	}
	if class.Mix[Get] < class.Mix[CompareAndSwap] {
		v.addError("%smix.get is %v; it must be at least mix.cas, which is %v", path, class.Mix[Get], class.Mix[CompareAndSwap])
	}
}

// checkTemplates also ensures that no class has keys under a region prefix of
// another.
func (v *validator) checkTemplates(classes []Class) {
	literals := make([]string, len(classes))
	for index := range classes {
		parsed, err := parseTemplate(classes[index].KeyTemplate)
		if err != nil {
			v.addError("classes[%d].key_template is %q; %w", index, classes[index].KeyTemplate, err)
			continue
		}
		literals[index] = parsed.classLiteral
		for otherIndex, other := range literals[:index] {
			shorter, longer := min(other, literals[index]), max(other, literals[index])
			rest, isNested := strings.CutPrefix(longer, shorter)
			if other != "" && isNested && (rest == "" || regionNamePattern.MatchString(rest)) {
				v.addError("classes[%d].key_template starts with %q, which overlaps %q of classes[%d]; the first literal must be unique to the class",
					index, literals[index], other, otherIndex)
			}
		}
	}
}

func (v *validator) checkScan(path string, scan Scan, classes []Class) {
	v.checkRange(path+"cut_age_s", scan.CutAge.Seconds(), 0, maxSeconds)
	v.checkRange(path+"period_s", scan.Period.Seconds(), minPeriodSeconds, maxSeconds)
	if strings.Count(scan.Prefix, "{") != strings.Count(scan.Prefix, "}") || strings.Contains(scan.Prefix, idPlaceholder) {
		v.addError("%sprefix is %q; it must end before {id} and outside a placeholder", path, scan.Prefix)
		return
	}
	for index := range classes {
		if strings.HasPrefix(classes[index].KeyTemplate, scan.Prefix) {
			return
		}
	}
	v.addError("%sprefix is %q; it must be a prefix of a key_template", path, scan.Prefix)
}
