package bench

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParsers(f *testing.F) {
	scheme := newNameScheme(rand.New(rand.NewPCG(1, 1)), 8)
	f.Add("0-1,0")
	f.Add(string(scheme.appendName(nil, firstFrameNumber, nameFinal)))
	f.Fuzz(func(t *testing.T, text string) {
		if number, kind, isValid := scheme.parseName(text); isValid {
			require.Equal(t, text, string(scheme.appendName(nil, number, kind)))
		}
		if cpus, err := ParseCPUList(text); err == nil {
			require.LessOrEqual(t, len(cpus), runtime.NumCPU())
		}
	})
}
