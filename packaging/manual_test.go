package packaging

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLinksOfThePackagedManualResolve(t *testing.T) {
	repository := os.DirFS("..")
	manifest, err := os.ReadFile("nfpm.yaml")
	require.NoError(t, err)
	sourceByDestination := map[string]string{}
	for _, entry := range regexp.MustCompile(`src: (\S+), dst: (/usr/share/doc/[^,}]+)`).FindAllStringSubmatch(string(manifest), -1) {
		require.NoError(t, fs.WalkDir(repository, entry[1], func(source string, _ fs.DirEntry, err error) error {
			sourceByDestination[entry[2]+strings.TrimPrefix(source, entry[1])] = source
			return err
		}))
	}

	relativeLink := regexp.MustCompile(`\]\(([^)#: ]+)[#)]`)
	linkCount := 0
	var brokenLinks []string
	for destination, source := range sourceByDestination {
		if path.Ext(source) != ".md" {
			continue
		}
		text, err := fs.ReadFile(repository, source)
		require.NoError(t, err)
		for _, link := range relativeLink.FindAllStringSubmatch(string(text), -1) {
			linkCount++
			if _, exists := sourceByDestination[path.Join(path.Dir(destination), link[1])]; !exists {
				brokenLinks = append(brokenLinks, source+": "+link[1])
			}
		}
	}
	require.Positive(t, linkCount)
	require.Empty(t, brokenLinks)
}
