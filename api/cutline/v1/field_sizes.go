package cutlinev1

import (
	"cmp"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// These limits apply to each field that is not listed below, so a new field is bounded too.
const (
	defaultMaxStringBytes = 1024
	// defaultMaxFieldBytes is the size of a range bound.
	defaultMaxFieldBytes = MaxKeyBytes + 1
	defaultMaxListLength = MaxBatchOperations
)

var maxFieldBytes = map[protoreflect.FullName]int{
	"cutline.v1.GetRequest.key":                       MaxKeyBytes,
	"cutline.v1.HistoryRequest.key":                   MaxKeyBytes,
	"cutline.v1.MergeCellRequest.key":                 MaxKeyBytes,
	"cutline.v1.SplitCellRequest.key":                 MaxKeyBytes,
	"cutline.v1.Grant.prefix":                         MaxKeyBytes,
	"cutline.v1.CreateNamespaceRequest.source_prefix": MaxKeyBytes,
	"cutline.v1.Row.value":                            MaxNamespaceValueBytes,
	"cutline.v1.SetRuleRequest.prefix":                MaxKeyBytes,
	"cutline.v1.DeleteRuleRequest.prefix":             MaxKeyBytes,
	"cutline.v1.Snapshot.pin":                         MaxPinNameBytes,
	"cutline.v1.CreatePinRequest.name":                MaxPinNameBytes,
	"cutline.v1.ListPinsRequest.name":                 MaxPinNameBytes,
	"cutline.v1.DeletePinRequest.name":                MaxPinNameBytes,
	"cutline.v1.RenewPinRequest.name":                 MaxPinNameBytes,
	"cutline.v1.BootstrapRequest.directory":           MaxMessageBytes,
	"cutline.v1.ChangesRequest.resume_token":          MaxMessageBytes,
	"cutline.v1.StartWatch.resume_token":              MaxMessageBytes,
}

var maxListLengths = map[protoreflect.FullName]int{"cutline.v1.RegionList.regions": 64}

// ValidateFieldSizes returns an error if a string, a byte string, a list or the unknown fields of request, or of
// a message in it, are oversized. It is not for requests that become operations, which Operation.Validate checks.
func ValidateFieldSizes(request proto.Message) (failure *Error) {
	message := request.ProtoReflect()
	if byteCount := len(message.GetUnknown()); byteCount > defaultMaxFieldBytes {
		const format = "the unknown fields of %s have %d bytes; the limit is %d"
		return newInvalid(format, message.Descriptor().Name(), byteCount, defaultMaxFieldBytes)
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.IsList() {
			failure = validateListSize(field, value.List())
		} else {
			failure = validateValueSize(field, value)
		}
		return failure == nil
	})
	return failure
}

func validateListSize(field protoreflect.FieldDescriptor, list protoreflect.List) *Error {
	if limit := cmp.Or(maxListLengths[field.FullName()], defaultMaxListLength); list.Len() > limit {
		return newInvalid("%s has %d elements; the limit is %d", field.Name(), list.Len(), limit)
	}
	for index := range list.Len() {
		if err := validateValueSize(field, list.Get(index)); err != nil {
			return err
		}
	}
	return nil
}

func validateValueSize(field protoreflect.FieldDescriptor, value protoreflect.Value) *Error {
	var byteCount, defaultLimit int
	switch field.Kind() {
	case protoreflect.MessageKind:
		return ValidateFieldSizes(value.Message().Interface())
	case protoreflect.StringKind:
		byteCount, defaultLimit = len(value.String()), defaultMaxStringBytes
	case protoreflect.BytesKind:
		byteCount, defaultLimit = len(value.Bytes()), defaultMaxFieldBytes
	default:
		return nil
	}
	if limit := cmp.Or(maxFieldBytes[field.FullName()], defaultLimit); byteCount > limit {
		return newInvalid("%s has %d bytes; the limit is %d", field.Name(), byteCount, limit)
	}
	return nil
}
