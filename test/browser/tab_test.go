//go:build browser

package browser

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

const width, height = 1400, 900

// tab is a page in a browser of its own.
type tab struct {
	t   *testing.T
	ctx context.Context

	mu      sync.Mutex
	console []string
}

func open(t *testing.T, url, token string) *tab {
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b := &tab{t: t, ctx: ctx}
	b.resize(width)
	messages := chromedp.Console(ctx)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			b.mu.Lock()
			b.console = append(b.console, fmt.Sprint(message))
			b.mu.Unlock()
		}
	}()
	b.visit(url, token)
	return b
}

func (b *tab) visit(url, token string) {
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Navigate(strings.Replace(url, "://", "://anyone:"+token+"@", 1))))
}

// complaints returns the console's messages: exceptions, and whatever the content security policy blocked.
func (b *tab) complaints() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.console)
}

func (b *tab) resize(width int64) {
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, height)))
}

func evaluate[T any](b *tab, expression string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	require.NoError(b.t, err)
	return value
}

// await waits until the first element that matches shows the text.
func (b *tab) await(selector, text string) {
	b.t.Helper()
	harness.Eventually(b.t, func() error {
		shown := evaluate[string](b, fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector))
		if !strings.Contains(shown, text) {
			return fmt.Errorf("%s shows %q, and not %q", selector, shown, text)
		}
		return nil
	})
}

// photograph saves the page in both colour schemes, which must differ.
func (b *tab) photograph(name string) {
	var grounds []string
	for _, scheme := range []string{"dark", "light"} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		})
		require.NoError(b.t, err)
		png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+"-"+scheme+".png"), png, 0o600))
		grounds = append(grounds, evaluate[string](b, `getComputedStyle(document.body).backgroundColor`))
	}
	require.NotEqual(b.t, grounds[0], grounds[1])
}
