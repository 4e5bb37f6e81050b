"""What cannot be pickled whole is the job's own import's, or is refused by name."""

from importlib.util import find_spec

import pytest
from test_sending import python, with_files
from test_sending_limits import both

DEFINITIONS = """\
import concurrent.futures, functools, io, threading, weakref, numpy as np
CUT, KNOWN = int('1'), weakref.WeakSet()
@functools.singledispatch
def count(value): return 0
@count.register
def _(value: int): return value * CUT
scale = np.frompyfunc(lambda x: x * CUT, 1, 1)
class Cuts:
    def __init__(self): self.lock, self.pt = threading.Lock(), 20
    @functools.cached_property
    def twice(self): return 2 * self.pt
CUTS, POOL = Cuts(), concurrent.futures.ThreadPoolExecutor(1)
np.savez(saved := io.BytesIO(), a=[5])
TABLES = {'sf': np.load(io.BufferedReader(io.BytesIO(saved.getvalue()))), 'gain': 1}
def helper(): pass
np.known = {helper}
"""


@pytest.mark.parametrize(
    "script",
    [
        "from mine import count\nmine.CUT = 3\nfn = lambda: count(2)",
        "from mine import scale\nmine.CUT = 3\nfn = lambda: scale([2])",
        "mine.CUTS.pt = 30\nfn = lambda: (mine.CUTS.twice, mine.CUTS.lock.locked())",
        "mine.TABLES['gain'] = 2\nfn = lambda: mine.TABLES['sf']['a'] * mine.TABLES['gain']",
        "fn = lambda: mine.POOL.submit(int).result()",
        "import numpy as np\nfn = lambda: mine.helper in np.known",
    ],
)
def test_a_definition_is_the_imports_own_beside_the_callers_values(tmp_path, script):
    expected, got = both(tmp_path, DEFINITIONS, f"import mine\n{script}")
    assert got == expected


def test_one_that_the_caller_has_replaced_is_refused(tmp_path):
    script = "import io, mine, numpy as np\nnp.savez('b', a=[6])\nmine.TABLES['sf'] = np.load('b.npz')\n"
    assert (
        "mine.TABLES.sf cannot be sent"
        in both(tmp_path, DEFINITIONS, script + "fn = lambda: mine.TABLES['sf']['a']")[1]
    )


ROOTS = """\
import ROOT
ROOT.gInterpreter.Declare('''
double turn_on(double *x, double *p) { return p[0] * (x[0] > 30.25); }
struct Plain { double k = 1; };
class Scale {
  std::map<int, double> table;
public:
  void set(int i, double k) { table[i] = k; }
  double get(int i) { return table.count(i) ? table[i] : 1; }
};''')
FILE = ROOT.TMemFile("sf.root", "RECREATE")
FILE.WriteObject(ROOT.TNamed("sf", "there"), "sf")
ROOT.gROOT.cd()
ON, OTHER, SCALE = ROOT.TF1("on", ROOT.turn_on, 0, 50, 1), ROOT.TF1("other", ROOT.turn_on, 0, 50, 1), ROOT.Scale()
ON.SetParameter(0, 2), SCALE.set(1, 2.0)
X, MEAN, WIDTH = ROOT.RooRealVar("x", "", 0, 100), ROOT.RooRealVar("m", "", 30), ROOT.RooRealVar("s", "", 10, 1, 20)
DENSITY = ROOT.RooGaussian("g", "", X, MEAN, WIDTH)
def kept(): return FILE.Get("sf").GetTitle(), ON.Eval(80), SCALE.get(1), X.setVal(35), DENSITY.getVal()
def changed(): return OTHER.Eval(80)
"""
USES = """\
import ROOT, mine, pickle
from tess import sending
H, LINE, PLAIN, V = ROOT.TH1D("h", "", 1, 0, 1), ROOT.TF1("l", "[0]*x", 0, 1), ROOT.Plain(), ROOT.std.vector[int]([4])
H.Fill(0.5, 3), LINE.SetParameter(0, 5), mine.OTHER.SetParameter(0, 9)
PLAIN.k, MINE = 6, ROOT.TF1("mine", ROOT.turn_on, 0, 50, 1)
try: sending.dumps(lambda: MINE)
except pickle.PicklingError as error: REFUSED = str(error)
def fn():
    try: mine.changed()
    except RuntimeError as error: print(error)
    return mine.kept(), H.GetBinContent(1), LINE.Eval(2), PLAIN.k, V[0], REFUSED
"""


@pytest.mark.skipif(not find_spec("ROOT"), reason="needs ROOT")
def test_an_object_of_roots_arrives_whole_or_is_the_imports_or_is_refused(tmp_path):
    expected, got = with_files(tmp_path, USES, {"mine.py": ROOTS, "a": ""}, ["a"])
    refusal, got = got.split("\n", 1)
    assert refusal.startswith("mine.OTHER cannot be sent to a job")
    assert got == expected
    assert "MINE (ROOT would not bring all of a TF1 along): make it in setup=" in got


RETURNS = """\
import pickle, ROOT
from tess import results
ROOT.gInterpreter.Declare('''
double square(double *x, double *) { return *x * *x; }
struct Table { std::map<int, double> scales; };
struct Tables { std::vector<Table> all; };
struct Node { std::vector<Node> next; std::vector<double> values; std::map<int, int> counts; std::string name; };''')
def tree():
    made = ROOT.TNtuple("n", "", "x")
    for i in range(20_000): made.Fill(i)
    return made
in_memory, file = tree(), ROOT.TFile("out.root", "RECREATE")
lost = ROOT.Table(), ROOT.Tables(), ROOT.std.list["short"](), ROOT.TF1("f", ROOT.square, 0, 1), tree()
lost += ROOT.RDataFrame(1).Count(), ROOT.TFitResultPtr(ROOT.std.make_shared["TFitResult"]())
whole = ROOT.Node(), in_memory, ROOT.TF1("g", "gaus"), ROOT.TFitResult(), ROOT.RooRealVar("x", "", 1), ROOT.TChain("n")
whole += ROOT.TF1("s", "NSUM(gaus,expo)", 0, 1), ROOT.TH1D().GetFunction("none")
for value in (*lost, ROOT.TRandomMixMax(1), *whole, ROOT.TFitResultPtr(3)):
    try: print(type(got := pickle.loads(results.dumps({"in": [value]}))["in"][0]) is type(value) or not (got or value))
    except pickle.PicklingError as error: print("would not bring all" in str(error) and "refused")
"""


@pytest.mark.skipif(not find_spec("ROOT"), reason="needs ROOT")
def test_an_object_of_roots_comes_home_whole_or_is_refused(tmp_path):
    assert python(tmp_path, RETURNS).split() == ["refused"] * 8 + ["True"] * 9
