//go:build linux

package testbed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	controlGroupRoot = "/sys/fs/cgroup"
	// A process with a CPU limit gets its quota in each cpuPeriod. The kernel accepts no quota below minCPUQuota.
	cpuPeriod, minCPUQuota = 20 * time.Millisecond, time.Millisecond
)

// setting is the content of one file of a control group.
type setting struct{ fileName, value string }

// limitSettings lists the files that set a limit and those that lift it, in one version of control groups.
type limitSettings struct{ apply, lift []setting }

// Limit is a control group with one process.
type Limit struct {
	directory string
	// originalDirectory is the control group that the process came from.
	originalDirectory string
	processID         int
	liftSettings      []setting
}

// LimitCPU lets the process with processID use the CPU time of coreCount cores, until Lift.
func LimitCPU(processID int, coreCount float64) (*Limit, error) {
	quota := strconv.FormatInt(max(time.Duration(coreCount*float64(cpuPeriod)), minCPUQuota).Microseconds(), 10)
	period := strconv.FormatInt(cpuPeriod.Microseconds(), 10)
	return applyLimit(processID, "cpu",
		limitSettings{apply: []setting{{"cpu.cfs_period_us", period}, {"cpu.cfs_quota_us", quota}}, lift: []setting{{"cpu.cfs_quota_us", "-1"}}},
		limitSettings{apply: []setting{{"cpu.max", quota + " " + period}}, lift: []setting{{"cpu.max", "max"}}})
}

// LimitWrites lets the process with processID write bytesPerSecond to d, until Lift. With version 1 of control groups,
// the limit applies to direct writes and syncs, but not to the kernel's background writeback.
func (d *Disk) LimitWrites(processID int, bytesPerSecond int64) (*Limit, error) {
	fields, err := d.readAttribute("dev")
	if err != nil {
		return nil, err
	}
	device, rate := fields[0], strconv.FormatInt(max(bytesPerSecond, diskBlockBytes), 10)
	const version1File = "blkio.throttle.write_bps_device"
	return applyLimit(processID, "blkio",
		limitSettings{apply: []setting{{version1File, device + " " + rate}}, lift: []setting{{version1File, device + " 0"}}},
		limitSettings{apply: []setting{{"io.max", device + " wbps=" + rate}}, lift: []setting{{"io.max", device + " wbps=max"}}})
}

// applyLimit uses version1 if the machine has a hierarchy of that version for controller, and otherwise version2.
func applyLimit(processID int, controller string, version1, version2 limitSettings) (*Limit, error) {
	originalDirectory, isVersion1, err := findControlGroup(processID, controller)
	if err != nil {
		return nil, err
	}
	settings, parentDirectory := version1, originalDirectory
	if !isVersion1 {
		settings = version2
		if originalDirectory != controlGroupRoot {
			// In version 2, only the root can have both processes and children with controllers.
			parentDirectory = filepath.Dir(originalDirectory)
		}
	}
	directory, err := os.MkdirTemp(parentDirectory, "cutline-testbed.")
	if err != nil {
		return nil, fmt.Errorf("create a control group for controller %s: %w", controller, err)
	}
	limit := &Limit{directory: directory, originalDirectory: originalDirectory, processID: processID, liftSettings: settings.lift}
	if err := errors.Join(writeSettings(directory, settings.apply...), limit.moveProcess(directory)); err != nil {
		return nil, errors.Join(fmt.Errorf("limit process %d with controller %s: %w", processID, controller, err), limit.Lift())
	}
	return limit, nil
}

func findControlGroup(processID int, controller string) (directory string, isVersion1 bool, err error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return "", false, err
	}
	groups, err := process.Cgroups()
	for _, group := range groups {
		if slices.Contains(group.Controllers, controller) {
			return filepath.Join(controlGroupRoot, controller, group.Path), true, nil
		}
		if group.HierarchyID == 0 {
			directory = filepath.Join(controlGroupRoot, group.Path)
		}
	}
	if err == nil && directory == "" {
		err = fmt.Errorf("process %d has no control group with controller %s", processID, controller)
	}
	return directory, false, err
}

func writeSettings(directory string, settings ...setting) error {
	for _, written := range settings {
		if err := os.WriteFile(filepath.Join(directory, written.fileName), []byte(written.value), 0); err != nil {
			return err
		}
	}
	return nil
}

// moveProcess succeeds if the process has exited.
func (l *Limit) moveProcess(directory string) error {
	if err := writeSettings(directory, setting{"cgroup.procs", strconv.Itoa(l.processID)}); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}

// Lift releases what the limit has delayed, returns the process to its original control group, and removes that of l.
func (l *Limit) Lift() error {
	return errors.Join(writeSettings(l.directory, l.liftSettings...), l.moveProcess(l.originalDirectory), retryWhileBusy(func() error { return os.Remove(l.directory) }))
}
