// Package memorylimit reads how much memory the machine and the control group leave to this process.
package memorylimit
