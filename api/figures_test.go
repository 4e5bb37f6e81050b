package api

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// eachFigure calls visit with every time and amount that a message can hold, however deep, and makes the messages on the way.
func eachFigure(m protoreflect.Message, visit func(protoreflect.Message, protoreflect.FieldDescriptor)) {
	// These go no further than a relay, are signed by stores, or hold no measurements.
	others := []protoreflect.Name{"Local", "Stored", "Peeked", "Lesson", "AttemptID", "Reused"}
	for i := range m.Descriptor().Fields().Len() {
		switch f := m.Descriptor().Fields().Get(i); {
		case f.Kind() == protoreflect.DoubleKind, f.Kind() == protoreflect.FloatKind, f.Kind() == protoreflect.Int64Kind:
			visit(m, f)
		case f.Message() == nil, slices.Contains(others, f.Message().Name()):
		case !f.IsList():
			eachFigure(m.Mutable(f).Message(), visit)
		case m.Get(f).List().Len() == 0:
			eachFigure(m.Mutable(f).List().AppendMutable().Message(), visit)
		default:
			eachFigure(m.Get(f).List().Get(0).Message(), visit)
		}
	}
}

func requestOf(seconds float64, amount int64) *SyncRequest {
	req := &SyncRequest{}
	eachFigure(req.ProtoReflect(), func(m protoreflect.Message, f protoreflect.FieldDescriptor) {
		if f.Kind() == protoreflect.Int64Kind {
			m.Set(f, protoreflect.ValueOf(amount))
		} else {
			m.Set(f, protoreflect.ValueOf(seconds))
		}
	})
	return req
}

func TestEveryFigureOfAPilotIsBounded(t *testing.T) {
	for seconds, amount := range map[float64]int64{math.NaN(): -1, math.Inf(1): math.MaxInt64, math.Inf(-1): math.MinInt64, -1: -1, 1e18: 1 << 60} {
		req := requestOf(seconds, amount)
		req.Fit()
		eachFigure(req.ProtoReflect(), func(m protoreflect.Message, f protoreflect.FieldDescriptor) {
			switch v := m.Get(f).Interface().(type) {
			case int64:
				if v < 0 || v > mostAmount {
					t.Errorf("%s stays %d", f.FullName(), v)
				}
			case float64:
				if !(v >= 0 && v <= longestS) {
					t.Errorf("%s stays %g", f.FullName(), v)
				}
			}
		})
	}
}

func TestAPilotsSoundFiguresStayAsTheyAre(t *testing.T) {
	for seconds, amount := range map[float64]int64{0: 0, 1e-3: 1, 300 * 24 * 3600: 500 << 40} {
		req := requestOf(seconds, amount)
		if req.Fit(); !proto.Equal(req, requestOf(seconds, amount)) {
			t.Errorf("%g seconds and %d bytes became %v", seconds, amount, req)
		}
	}
}
