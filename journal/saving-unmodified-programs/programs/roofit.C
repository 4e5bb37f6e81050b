// Toy fits with RooFit and Minuit.
void roofit() {
  RooMsgService::instance().setGlobalKillBelow(RooFit::ERROR);
  RooRandom::randomGenerator()->SetSeed(3);
  RooWorkspace w;
  w.factory("SUM::model(f[.3,0,1]*Gaussian::s(x[0,10],m[5,0,10],w[.5,.1,2]),Exponential::b(x,c[-.2,-2,0]))");
  std::ofstream out("out");
  for (int i = 0; i < 300; i++) {
    w.var("m")->setVal(5), w.var("w")->setVal(.5), w.var("f")->setVal(.3), w.var("c")->setVal(-.2);
    std::unique_ptr<RooDataSet> toy(w.pdf("model")->generate(*w.var("x"), 30000));
    w.pdf("model")->fitTo(*toy, RooFit::PrintLevel(-1));
    out << i << " " << std::hexfloat << w.var("m")->getVal() << "\n";
  }
}
