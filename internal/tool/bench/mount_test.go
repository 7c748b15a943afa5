package bench

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsThroughAMountFindEachWrongAnswer(t *testing.T) {
	const name = "frame.0001"
	for cause, damage := range map[string]func(path string) error{
		"no such file":   os.Remove,
		"bytes":          func(path string) error { return os.Truncate(path, 1) },
		"absent name":    func(path string) error { return os.WriteFile(path+".tmp", nil, 0o644) },
		"entries":        func(path string) error { return os.WriteFile(path+".other", nil, 0o644) },
		"other contents": func(path string) error { return os.WriteFile(path, make([]byte, len(getFrameContents(name))), 0o644) },
	} {
		run, directory, random := new(mountRun), t.TempDir()+"/", rand.New(rand.NewPCG(1, 1))
		readRepeatedly := func() (err error) {
			for attempt := 0; attempt < 20 && err == nil; attempt++ {
				err = run.readFrames(random, directory, []string{name})
			}
			return err
		}
		require.NoError(t, run.writeFrame(directory+name, getFrameContents(name), true))
		require.NoError(t, readRepeatedly())
		require.NoError(t, damage(directory+name))
		require.ErrorContains(t, readRepeatedly(), cause)
	}
}
