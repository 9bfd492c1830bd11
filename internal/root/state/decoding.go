package state

import (
	"cmp"
	"fmt"
	"reflect"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// DecodeChange parses what Change.Encode returned, and fails unless this release understands all
// of it. A leader proposes only what DecodeChange has returned, and State.Apply accepts all that.
func DecodeChange(encoded []byte) (*Change, error) {
	change := new(Change)
	err := codec.DecodeJSON(encoded, change)
	if err == nil {
		err = cmp.Or(checkOneOperation(change, "CreatePin"), change.checkOperation())
	}
	if err != nil {
		return nil, fmt.Errorf("decode root change: %w", err)
	}
	return change, nil
}

// checkOperation checks the nested operations and the enum values of c.
func (c *Change) checkOperation() error {
	switch {
	case c.Placement != nil:
		return checkOneOperation(c.Placement, "UpdateRule")
	case c.Namespace != nil:
		return c.Namespace.checkOperation()
	case c.Retention != nil:
		if created := c.Retention.CreateSchedule; created != nil {
			if err := created.Schedule.checkPeriod(); err != nil {
				return err
			}
		}
		return checkOneOperation(c.Retention, "RenewPin")
	case c.Access != nil:
		for _, grant := range c.Access.Request.GetGrants() {
			if err := directory.CheckAccessLevel(directory.AccessLevel(grant.GetLevel())); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkOneOperation requires that the struct behind change sets exactly one of its fields from
// firstFieldName on. Apply executes only one, and would ignore the others.
func checkOneOperation(change any, firstFieldName string) error {
	fields := reflect.ValueOf(change).Elem()
	firstField, _ := fields.Type().FieldByName(firstFieldName)
	operationCount := 0
	for index := firstField.Index[0]; index < fields.NumField(); index++ {
		field := fields.Field(index)
		if !field.IsZero() && (field.Kind() != reflect.Slice || field.Len() > 0) {
			operationCount++
		}
	}
	switch {
	case operationCount == 0:
		return fmt.Errorf("%w: %s has no operation", codec.ErrCorrupt, fields.Type().Name())
	case operationCount > 1:
		return fmt.Errorf("%w: %s has %d operations", codec.ErrNewerFormat, fields.Type().Name(), operationCount)
	}
	return nil
}

func (s *Schedule) checkPeriod() error {
	if _, isKnown := cutlinev1.PinPeriod_name[int32(s.Period)]; !isKnown {
		return fmt.Errorf("%w: schedule %q has period %d", codec.ErrNewerFormat, s.Name, s.Period)
	}
	return nil
}
