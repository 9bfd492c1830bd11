package monitor

import (
	"bytes"
	"embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// An observation asks every node, so all viewers of one node share it for observationLifetime.
	observationLifetime = 1500 * time.Millisecond
	statusTimeout       = 4 * time.Second
	cutTimeout          = time.Second
	maxRecentCutCount   = 6
	loadTimeout         = time.Second
	// In a cluster of more than maxSampledNodeCount nodes, the page shows only the samples of its own node. Each viewed
	// node would otherwise connect to all others.
	maxSampledNodeCount = 32
)

//go:embed page
var pageFiles embed.FS

var pageTemplate = template.Must(template.New("status.html").Funcs(pageFunctions).ParseFS(pageFiles, "page/status.html"))

// observation is the state of the cluster at one time.
type observation struct {
	time   time.Time
	status *cutlinev1.Status
	// recentCuts holds the latest cuts of the last observations, newest first. It starts with
	// that of an earlier observation if cutError is set.
	recentCuts []*cutlinev1.Cut
	cutError   error
	load       loadView
}

type statusPage struct {
	config *Config
	// mutex is held during an observation.
	mutex sync.Mutex
	last  observation
}

func addStatusPage(routes *http.ServeMux, config *Config) {
	routes.Handle("GET /{$}", &statusPage{config: config})
	for _, name := range []string{"status.css", "status.js"} {
		routes.HandleFunc("GET /"+name, func(writer http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(writer, request, pageFiles, "page/"+name)
		})
	}
}

// startCall returns a function that waits for the result of start.
func startCall[Value any](start func(done func(Value, error))) func() (Value, error) {
	var value Value
	failures := make(chan error, 1)
	start(func(result Value, err error) {
		value = result
		failures <- err
	})
	return func() (zero Value, _ error) {
		select {
		case err := <-failures:
			return value, err
		case <-time.After(2 * statusTimeout): // A node that has stopped runs no callback.
			return zero, errNotRunning
		}
	}
}

func (p *statusPage) observeCluster() (observation, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	running := p.config.GetRunning()
	if running == nil {
		return observation{}, errNotRunning
	}
	if time.Since(p.last.time) < observationLifetime {
		return p.last, nil
	}
	awaitCut := startCall(func(done func(*cutlinev1.Cut, error)) {
		running.Root.GetCut(&cutlinev1.GetCutRequest{}, cutTimeout, done)
	})
	filter := new(cutlinev1.OperationFilter)
	if len(running.GetDirectory().Nodes) > maxSampledNodeCount {
		filter.Node = p.config.Identity.Name
	}
	awaitLoad := startCall(func(done func(*cutlinev1.GetTopLoadResponse, error)) {
		running.GetTopLoad(&cutlinev1.GetTopLoadRequest{Filter: filter, Limit: maxHotCellCount}, loadTimeout, done)
	})
	status, err := startCall(func(done func(*cutlinev1.Status, error)) { running.Gateway.GetStatus(statusTimeout, done) })()
	if err != nil {
		return observation{}, err
	}
	latest, err := awaitCut()
	cuts := p.last.recentCuts
	if err == nil && (len(cuts) == 0 || latest.Number > cuts[0].Number) {
		cuts = append([]*cutlinev1.Cut{latest}, cuts[:min(len(cuts), maxRecentCutCount-1)]...)
	}
	load := loadView{OnlyNode: filter.Node}
	load.Top, load.Failure = awaitLoad()
	p.last = observation{time: time.Now(), status: status, recentCuts: cuts, cutError: err, load: load}
	return p.last, nil
}

// ServeHTTP implements http.Handler.
func (p *statusPage) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	observed, err := p.observeCluster()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	var page bytes.Buffer
	if err := pageTemplate.Execute(&page, newPageView(p.config.Identity.Name, observed, request.URL.Query().Has("all"))); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	header := writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	_, _ = page.WriteTo(writer) // The viewer has left.
}
