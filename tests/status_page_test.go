package tests

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for screenshots of the status page")

// browserPage is a tab of Chromium.
type browserPage struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, address string) *browserPage {
	// The defaults disable background networking, and the sandbox only for root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findProgram(t, "chromium")), chromedp.WindowSize(1400, 900),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(waitTimeout))
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	requireNoError(t, chromedp.Do(ctx, chromedp.Navigate(address)))
	return &browserPage{t: t, ctx: ctx}
}

// getText returns the visible text of the first element that selector matches, or "".
func (p *browserPage) getText(selector string) string {
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector)))
	requireNoError(p.t, err)
	return text
}

// waitForText waits, without a reload, until the text of selector matches pattern.
func (p *browserPage) waitForText(selector, pattern string) {
	p.t.Helper()
	waitUntil(p.t, fmt.Sprintf("%s matches %s", selector, pattern), func() error {
		if text := p.getText(selector); !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("the text is %q", text)
		}
		return nil
	})
}

func (p *browserPage) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		requireNoError(p.t, err)
		requireNoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
	}
}

func TestStatusPageInBrowser(t *testing.T) {
	t.Parallel()
	findProgram(t, "chromium")
	c := startCluster(t, devcluster.Config{RegionCount: 2, NoDelay: true, Plan: provision.Plan{CellCount: 4}})
	const markup = `r00/<img src=x onerror=alert(1)>`
	c.runCommand("cell", "split", markup+"\u202e\xff").requireExitCode(t, 0)
	c.startTraffic("r00/hot", "r00")
	viewed := c.ListNodes()[0]
	page := openPage(t, strings.TrimSuffix(viewed.MetricsURL, "metrics"))
	page.waitForText("#healthy", "All nodes are live")
	page.waitForText("#regions", `r00\t3 of 3(?s:.*)r01\t3 of 3`)
	page.waitForText("#nodes", viewed.Name+`\tlive\tr00`)
	page.waitForText("#cells", regexp.QuoteMeta(markup+`\u202e\xff`))
	page.waitForText("#hot-cells", `\n\d+\tr00\S+\t[1-9][\d,]*\t[1-9]`)
	// Each refresh adds a row with a later cut.
	page.waitForText("#cuts tr:nth-child(4)", `^[\d,]+\t`)
	page.saveScreenshot("healthy")

	// Two nodes of r01 without a vote in the root fail, so its cells lose their majority.
	for _, node := range c.ListNodes() {
		if node.Region == "r01" && c.IsRunning(node.Name) && !strings.Contains(fmt.Sprint(c.initialStatus.Root.Voters), node.Name) {
			c.killNodes(node.Name)
		}
	}
	page.waitForText("#problems", `(?s)2 of 6 nodes down.*cells without a leader.*cells lagging`)
	page.waitForText("#stragglers", `\n\d+\tr01\t[\d.]+s\t"r01/`)
	page.waitForText("#nodes tr:nth-child(2)", `\tdown\t`)
	page.waitForText("#cells tr:nth-child(2)", `\tno leader\tr01`)
	page.saveScreenshot("degraded")

	c.killNodes(viewed.Name)
	page.waitForText("#stale:not([hidden])", "outdated")
	c.restartNodes(viewed.Name)
	page.waitForText("#stale:not([hidden])", "^$")
}
