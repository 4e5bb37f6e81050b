package forecast

import "math"

// A regression predicts the logarithm of a job's run time from those of its estimate, its inputs' size and its cores.
// It is fitted by recursive least squares to each task's first finished jobs, so the grid learns how far
// estimates are to be trusted and how much the bytes say. It starts by trusting the estimate.
type regression struct {
	weights    [features]float64
	covariance [features][features]float64 // the weights' covariance, over that of a sample
	centre     [features]float64           // the first job's features, from which the others' are measured
	started    bool
}

const features = 4

func (j Job) features() [features]float64 {
	x := [features]float64{0: 1, 3: math.Log(float64(j.Cores))}
	if j.Estimate > 0 {
		x[1] = math.Log(plausible(j.Estimate))
	}
	if j.Bytes > 0 {
		x[2] = math.Log(float64(j.Bytes))
	}
	return x
}

func (f *regression) predict(x [features]float64) float64 {
	y := x[1] + f.weights[0]
	for i := 1; i < len(x); i++ {
		y += f.weights[i] * (x[i] - f.centre[i])
	}
	return y
}

func (f *regression) learn(x [features]float64, y float64) {
	const prior, drift = 0.2, 1e-5
	if !f.started {
		f.started, f.centre = true, x
		f.centre[0] = 0
		f.covariance = [features][features]float64{{prior}, {1: prior}, {2: prior}, {3: prior}}
		if x[1] == 0 { // there is no estimate to start from
			f.weights[0], f.covariance[0][0] = y, 1
		}
	}
	miss := y - f.predict(x)
	var gain [features]float64
	scale := 1.0
	for i := range x {
		for k := range x {
			gain[i] += f.covariance[i][k] * (x[k] - f.centre[k])
		}
		scale += gain[i] * (x[i] - f.centre[i])
	}
	for i := range x {
		f.weights[i] += gain[i] / scale * miss
		for k := range x {
			f.covariance[i][k] -= gain[i] * gain[k] / scale
		}
		f.covariance[i][i] += drift
	}
}
